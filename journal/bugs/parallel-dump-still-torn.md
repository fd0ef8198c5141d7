# A parallel dump is torn if its workers look like any other reader

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of dumps, at 49fb151c.

**How it showed.** Under `FLUSH TABLES WITH READ LOCK`, workers that said a plain `BEGIN`, or of which one was on
another replica, read half of a transaction. Nothing failed.

**Cause.** The lock stops nobody, and only consistent snapshots on its node share its position.

**Fix.** In part. A dump whose workers are connections of the locking process, and open consistent snapshots under a global lock, is of one state or fails, on any nodes.
The leader hears of a lock before that is granted, and twice a second after. A snapshot asks it for its program's locks elsewhere, waits for
their position, and gets error 1297 if it is past that (`engine/lockposts.go`). A new leader answers no snapshot for 1.5 s. If any leader may have
answered the program without knowing of the lock, `UNLOCK TABLES` gets error 1213.

On the lock's node, `UNLOCK TABLES` also gets that error if a possible worker has read past the lock (`engine/lockwatch.go`). If the holder of a global lock
disconnects, its program's open transactions that have read past it get the error in its place.

Still not noticed are workers on another node that say a plain `BEGIN` or are of another process. Neither are those of another process under a
table lock, or under a global lock that its own program also uses: they look like any other reader. And nobody is told that a leader missed a lock if that
ends without `UNLOCK TABLES`, or is a table lock under which only its holder has read on its node.

**Test.** `TestAWorkerOnAnotherNodeReadsThePositionOfTheLockOrIsRefused`, `TestAWorkerOnANodeThatLagsWaitsForThePositionOfTheLock`,
`TestADumpThatIsSpreadOverNodesIsOfOneStateOrFails`, `TestUnlockingFailsIfAWorkerHasReadPastTheLock`,
`TestAWorkerThatHasReadPastALockIsToldIfTheHolderDisconnects`, and the expected failure `TestAPlainReaderOnAnotherNodeReadsThePositionOfTheLock`.

**Cost.** A read lock, its `UNLOCK TABLES` and a consistent snapshot each take a call to the leader. Without an answer in 5 s, the snapshot and
the global lock get error 1297, and a table lock is granted. `mysqldump`, drivers that name no process, and nodes that serve without proof
ask nobody. A program that holds the global lock and reads on other connections for other reasons gets an error too.

**Tried and failed.** Failing every `UNLOCK TABLES` whose lock was overtaken was weighed, and not built: it would fail each sound dump under writes.

**Why plain readers on another node stay.** Such a reader on a node that lags sends what every query sends, to a node that has heard of nothing. To
notice it, each read would have to ask the primaries, but a follower answers by itself. Or each lock would have to wait for all nodes, and for the
bound on staleness of each that is down. MySQL's lock does not reach another replica either.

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
