# A merge that computes a generated primary key anew overwrites the row that has that key, and corrupts the table's indexes

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** A row that nobody had touched was gone after a merge, and an index pointed at its replacement.

**Cause.** The merge computed a generated key anew, and stored the row without asking whether that key was free.

**Fix.** It asks, and refuses with a duplicate key. A changed formula of a key clashes like a changed key.

**Test.** "a generated key that a merge computes must be free" in `internal/sql/server/testdata/mergeidentity.txt`. It
was seen to fail without the fix.

**Cost.** None.
