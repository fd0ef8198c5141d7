# SERIALIZABLE allows write skew through a row that INSERT IGNORE or error 1062 has found

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** A transaction found a tag by `INSERT IGNORE`, another deleted it, and both committed.

**Cause.** Only reads of a table went into the footprint, and not the searches for a duplicate or for a parent.

**Fix.** A row that is in the way of a write goes in wherever reads are protected. Under `SERIALIZABLE` or a lock, so
does what a foreign key looks for.

**Test.** "SERIALIZABLE checks what a test of a key has found" in `internal/sql/server/testdata/protection.txt`. It was
seen to fail without the fix.

**Cost.** None.
