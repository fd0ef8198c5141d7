# A row that was written and then undone by ROLLBACK TO is not protected, so the commit succeeds after a rival changed it

- **Root:** 5
- **Grade:** 3
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** A commit succeeded after a rival had changed a row that it had written and undone by `ROLLBACK TO`.

**Cause.** Only the edits showed which rows were written.

**Fix.** From the first savepoint on, the keys of written rows are gathered, and a `ROLLBACK TO` moves them into the
footprint.

**Test.** "a row that ROLLBACK TO has undone stays protected, and no other" in
`internal/sql/server/testdata/protection.txt`. It was seen to fail without the fix.

**Cost.** A transaction with savepoints notes each key that it writes, in at most 16,384 ranges.
