# Some deletes and tags of Dolt's push on write are taken, although the route is refused

- **Grade:** 2
- **State:** open

**Found by** a model-run reading of [the route's refusal](push-on-write-loses-delete.md).

**How it showed.** A client with the calls of a push on write deleted a branch that had a write of the cluster's own. `undo` brings it back,
and a protected branch is safe.

**Cause.** Only one read tells such a delete from `dolt push origin :branch`. Most releases before Dolt 2.0 never make it. And it counted for
ten minutes for every connection of its user, while the database's refs stayed the same, since a push may go on over another connection.

**Fix.** In part. The read of a connection that opened the remote no longer counts for another that did, so a fetch lets no delete through while
the server keeps its connection. Two cases are left. Before Dolt 2.0, both routes send the same calls, so to refuse the one is to refuse the
other. The same holds after a cut: a push by hand that reads, and then commits over a new connection, looks like a fetch by hand, followed by a push on
write from a server that has reconnected.

**Test.** `TestADoltServerThatPushesOnWriteDeletesNothingAfterAFetch` in `internal/dolt/remote`, with the real Dolt, seen to fail without the fix.
`TestADeleteOnWriteThatLooksLikeOneByHandIsRefused` has an expected failure for each case that is left.

**Cost.** A proxy that moves a push by hand to another client's connection can get its delete or tag refused. The error says to run it again.
