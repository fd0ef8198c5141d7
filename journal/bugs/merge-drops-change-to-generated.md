# After main makes a column a generated one, a merge drops a branch's changes to it, and one of two new rows in a table without a key

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** A branch's change to a column was dropped after main had made it a generated one.

**Cause.** The merge computed the column anew, and then saw no change.

**Fix.** That change of a column clashes like a change of its type.

**Test.** "a column that one side made a generated one clashes" in `internal/sql/server/testdata/mergeidentity.txt`. It
was seen to fail without the fix.

**Cost.** None.
