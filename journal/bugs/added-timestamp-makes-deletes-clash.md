# After main adds a column with DEFAULT CURRENT_TIMESTAMP, every row that a branch deleted clashes

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** Every row that a branch had deleted clashed, once main had added a column with `DEFAULT
CURRENT_TIMESTAMP`.

**Cause.** The default was evaluated again for the ancestor's row, which then differed from main's.

**Fix.** Where a default reads the clock or is random, the ancestor's row takes the value that main's row has.

**Test.** "a default that varies does not make a deleted row look changed" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** None.
