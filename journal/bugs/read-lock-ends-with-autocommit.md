# SET autocommit = 1 silently moves a read lock's position

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a test of SQL clients and transactions, model-run, at 9cc68fa.

**How it showed.** A count changed under `FLUSH TABLES WITH READ LOCK`.

**Cause.** `SET autocommit = 1` restarted the transaction.

**Fix.** It commits nothing under read locks, like `COMMIT`.

**Test.** "a read lock keeps its position when autocommit is turned on" in `internal/sql/server/testdata/prepared.txt`.
It was seen to fail without the fix.

**Cost.** None.
