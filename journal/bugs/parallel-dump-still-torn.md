# A parallel dump is torn if a worker is on another node than the lock

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of dumps, at 49fb151c.

**How it showed.** Under `FLUSH TABLES WITH READ LOCK`, workers that said a plain `BEGIN`, or of which one was on
another replica, read half of a transaction. Nothing failed.

**Cause.** The lock stops nobody, and only consistent snapshots on its node share its position.

**Fix.** On the lock's node, `UNLOCK TABLES` now gets error 1213 if a possible worker has read past the lock
(`engine/lockwatch.go`). Workers on another node are still not noticed. Neither are those of another process under a
table lock, or under a global lock that its own program also uses: they look like any other reader. If the holder of a global lock
disconnects, its program's open transactions that have read past it get the error in its place.

**Test.** `TestUnlockingFailsIfAWorkerHasReadPastTheLock`, `TestAWorkerThatHasReadPastALockIsToldIfTheHolderDisconnects`, and the expected failure
`TestAWorkerOnAnotherNodeReadsThePositionOfTheLock`.

**Cost.** A program that holds the global lock and reads on other connections for other reasons gets the error too.

**Tried and failed.** Failing every `UNLOCK TABLES` whose lock was overtaken was weighed, and not built. The lock's node
sees the same statements whether or not a further worker is elsewhere, so it would fail each sound dump under writes. It
would not suffice either: a worker on a node that lags reads an older state than the lock, with no write in between. A
cure needs a lock that every node has heard of before it is granted.
MySQL's lock does not reach another replica either.

**Checked.** An independent, model-run reading found that this argument holds for a worker on another node.

**Why the cases on the lock's own node stay.** One connection locks and reads table A. A write to A and B is confirmed at a primary. A connection of another
process reads B on the lock's node, and the first unlocks. That is either `mysqldump` beside an application, or a script with a worker,
byte for byte. Each way to make the script right breaks a promise to the first two:

| The node could | Which breaks |
|---|---|
| Make the write wait, as MySQL does | Table locks keep nobody waiting, and queries delay no writes. Any reader of any replica could stop the cluster. With a bound, the case returns once that has passed, and a plain `mysqldump` holds its locks for the whole dump |
| Hold its own log back | Queries do not delay replication. A primary cannot, since it reads the latest position |
| Show the reader the lock's position | A node never shows less than it has shown, and a primary reads the latest |
| Refuse the reader | A sound node answers reads |
| Fail the `UNLOCK TABLES` | Dumps work on any node under writes |

A worker that ends before its holder disconnects cannot be told either. When it reads, it looks like the program's other work, and afterwards nobody asks anything.
