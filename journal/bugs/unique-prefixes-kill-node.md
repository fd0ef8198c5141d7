# One `INSERT` into a table with a unique key of three text prefixes takes all the node's memory

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and limits, at b8a9ce9. It came with
[the fix of unique prefixes](unique-prefix-removes-other-rows.md), and is in no release.

**How it showed.** With `UNIQUE (a(191), b(191), c(191))` under a collation that ignores accents, one row took a node past
3 GiB. With two prefixes a row took 100 ms.

**Cause.** A duplicate may be cut at any of some 300 places in each field. The writer listed every combination, and searched for each.

**Fix.** It goes field by field and follows only cuts that the index has. It tries the shortest first, and stops when no entry
begins with it, which is mostly at once. For that, a writer's recent edits are sorted into a run so that they can be searched in order.
Keys that differ in trailing spaces must be followed too: without that, the property test lets a duplicate in.

Not taken: noting the shapes of the pending keys, as is done for trailing spaces. In a load of Cyrillic texts each row would have its own.

**Test.** `TestAUniqueKeyOfSeveralLongPrefixesTakesRows` in `internal/sql/compat`, seen to run out of memory without the fix.
`TestUniquePrefixesKeepOutJustTheEqualRows` compares 3,000 random rows with a model.

**Cost.** A row that shares a quarter of a prefix with a stored one costs up to four searches for each further character that it shares.
