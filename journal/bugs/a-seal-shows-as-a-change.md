# A seal shows as a change

- **Root:** 8
- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run test, which sent the same random writes, merges and picks to e9cc2ec0 and to a build with [seals](../sealed-tables.md).
`dolt_log('--tables', 't')` listed one more commit: a merge whose parents had the same rows, with a seal and without. A search for other comparisons
by address then found two more faults:

- `relaychain_publish` added a release that changed nothing.
- A merge whose common ancestors clash is tried on each of them. It was refused if the results differed only in a seal.

**Cause.** All three compared the addresses of tables or of root values, and a seal changes those.

**Fix.** Where addresses differ, `merge.AnyDiffers` and `merge.SameRoots` open the tables and ignore the seal. So the log now opens both versions
of a named table for each commit that it lists. The tests are in `internal/sql/server/seal_test.go`.
The first version read only stored chunks, and so failed on a publication of chosen tables, whose root value is new. An existing script showed that.

Dolt still goes by the address. In a clone, a write that a later one undoes drops the seal, so `dolt merge` takes the table for changed, and
has a conflict if the other side dropped it. `dolt_merge` on a primary takes the same two branches.
