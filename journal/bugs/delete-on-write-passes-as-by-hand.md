# Some deletes and tags of Dolt's push on write are taken, although the route is refused

- **Grade:** 2
- **State:** open

**Found by** a model-run reading of [the route's refusal](push-on-write-loses-delete.md).

**How it showed.** A client with the calls of a push on write deleted a branch that had a write of the cluster's own. `undo` brings it back,
and a protected branch is safe.

**Cause.** Only one read tells such a delete from `dolt push origin :branch`. Most releases before Dolt 2.0 never make it. And it counts for
ten minutes for every connection of its user, while the database's refs stay the same, since a push may go on over another connection.

**Fix.** None. For those releases, both routes send the same calls, so to refuse the one is to refuse the other. The same holds for a later
release whose connection was cut: a hand push that reads and then commits over a new connection looks like a fetch by hand, followed by a push on
write from a server that has reconnected. For an unbroken connection, [a narrower rule](../what-is-left-to-try.md) is untried.

**Test.** An expected failure for each case in `TestADeleteOnWriteThatLooksLikeOneByHandIsRefused`, in `internal/dolt/remote`.

**Cost.** None.
