# Connections to a removed upstream stay for ever

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of replication, at 9cc68fa.

**How it showed.** Five connections stayed for each upstream that was removed or given back.

**Cause.** A session pinged its server for as long as the node ran.

**Fix.** A session ends when its server is no source any more, and nobody has used it for 30 s.

**Test.** `TestOnlyTheSessionsOfPresentSourcesStayOpen` in `internal/replication/transfer/waits_test.go`, seen to fail
without the fix.

**Cost.** None.
