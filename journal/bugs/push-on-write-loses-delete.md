# With Dolt's push on write, a delete during an outage never arrives

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at 49fb151c.

**How it showed.** Later commits arrived, the replicas kept the deleted branch, and the status stayed healthy.

**Cause.** Dolt drops a push that fails, and [no later one names that branch](q32-push-on-write-loses-delete.md).

**Fix.** The route is [refused](push-on-write-overwrites-confirmed.md), so it creates and moves no branch, and the
status says to use a mirror. Its deletes and tags have the bytes of a push by hand, and are taken until its connection's
first refusal.

**Test.** `TestPushOnWriteIsRefused`, and with the real Dolt
`TestADoltServerThatPushesOnWriteChangesNothingAndOutlivesCollection`, in `internal/dolt/remote`.

**Cost.** A cluster that was fed in this way must follow that server with a mirror.
