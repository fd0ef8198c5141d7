# With Dolt's push on write, a delete during an outage never arrives

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at 49fb151c.

**How it showed.** Later commits arrived, the replicas kept the deleted branch, and the status stayed healthy.

**Cause.** Dolt drops a push that fails, and [no later one names that branch](q32-push-on-write-loses-delete.md).

**Fix.** The route is [refused](push-on-write-overwrites-confirmed.md), so it creates and moves no branch, and the
status says to use a mirror. Its deletes and tags have the bytes of a push by hand. But `dolt push` reads the root once more
after it has opened the remote, as it has since May 2025, and this route never does (`remote/rereads.go`). So they are refused too.
Doubtful cases [at first passed as by hand](delete-on-write-passes-as-by-hand.md).

**Test.** `TestPushOnWriteIsRefused`, and with the real Dolt
`TestADoltServerThatPushesOnWriteChangesNothingAndOutlivesCollection`, in `internal/dolt/remote`. `pushonwrite_test.go`
there has the deletes and tags, and was seen to fail.

**Cost.** A cluster that was fed in this way must follow that server with a mirror. A `dolt push` of a delete or a tag is refused
if its node restarts between its first read and its `Commit`, and must be run again.
