# A parallel dump is torn if a worker is on another node than the lock

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of dumps, at 49fb151c.

**How it showed.** Under `FLUSH TABLES WITH READ LOCK`, workers that said a plain `BEGIN`, or of which one was on
another replica, read half of a transaction. Nothing failed.

**Cause.** The lock stops nobody, and only consistent snapshots on its node share its position.

**Fix.** On the lock's node, `UNLOCK TABLES` now gets error 1213 if a possible worker has read past the lock
(`engine/lockwatch.go`). Workers on another node are still not noticed. Neither are those of another process under a
table lock, or under a global lock that its own program also uses: they look like any other reader.

**Test.** `TestUnlockingFailsIfAWorkerHasReadPastTheLock`, and the expected failure
`TestAWorkerOnAnotherNodeReadsThePositionOfTheLock`.

**Cost.** A program that holds the global lock and reads on other connections for other reasons gets the error too.

**Tried and failed.** Failing every `UNLOCK TABLES` whose lock was overtaken was weighed, and not built. The lock's node
sees the same statements whether or not a further worker is elsewhere, so it would fail each sound dump under writes. It
would not suffice either: a worker on a node that lags reads an older state than the lock, with no write in between. A
cure needs a lock that every node has heard of before it is granted.
MySQL's lock does not reach another replica either.

**Checked.** An independent, model-run reading found that this argument holds for a worker on another node. It does not excuse the cases that are
left on the lock's own node. A holder that disconnects, and never says `UNLOCK TABLES`, is not told either.
