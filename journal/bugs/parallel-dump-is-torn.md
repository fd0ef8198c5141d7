# A parallel dump holds part of a transaction

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test with mydumper, at db34dfc.

**How it showed.** 24 of 30 dumps that were made under writes had a transaction in some tables and not in others.

**Cause.** mydumper holds `FLUSH TABLES WITH READ LOCK` while its workers open their snapshots. Our read lock fixed only
its holder's position, and stopped no writer.

**Fix.** A transaction `WITH CONSISTENT SNAPSHOT` takes the position of its user's read lock on that node, or is
refused. [The design](../one-position-for-a-dump.md) has the options. The parser's correction also dropped that clause
beside `READ ONLY`, and now leaves a mark.

**Test.** The scripts at the end of `internal/sql/server/testdata/isolation.txt`, and `readlocks_test.go` beside it.

**Cost.** Such a snapshot is as old as the lock. It gets error 1297 where that is more than the session allows.
