# A unique prefix key counts bytes, so REPLACE and upserts destroy other rows whose names are not ASCII

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** `REPLACE` deleted a row whose Cyrillic name differed at the 17th of 20 characters.

**Cause.** Dolt's format cuts a prefix by bytes, and an equal entry was taken for a duplicate.

**Fix.** Rows are duplicates only if their prefixes of characters are equal. Two that merely have one entry get error
1235, since a clone in Dolt could not hold both. Under a collation that ignores accents, the other places at which an
equal text may have been cut are searched too.

**Test.** `TestAUniquePrefixCountsCharacters` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen
to fail on the code of 9cc68fa.

**Cost.** Such a pair of rows is refused, where MySQL stores both. The first form of the search [took all memory](unique-prefixes-kill-node.md).
