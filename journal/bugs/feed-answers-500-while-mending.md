# The change feed answers 500 while a damaged log is mended

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of damaged disks, at db34dfc.

**How it showed.** A consumer got a status that the reference does not list, and so no advice to try another node.

**Cause.** Damage was not among the errors that the feed knows.

**Fix.** It is a 503, in the log and in the rows.

**Test.** `TestADamagedLogSendsItsReaderToAnotherNode` in `internal/node/httpapi/feed_test.go`, with a view that reports
damage. It was not tried on a damaged file.

**Cost.** None.
