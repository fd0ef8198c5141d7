# A parallel dump is torn if its workers look like any other reader

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of dumps, at 49fb151c.

**How it showed.** Under `FLUSH TABLES WITH READ LOCK`, workers that said a plain `BEGIN`, or of which one was on
another replica, read half of a transaction. Nothing failed.

**Cause.** The lock stops nobody, and only consistent snapshots on its node share its position.

**Fix.** In part, by a contract: **a read lock covers its own account, on its own node** (`engine/lockcover.go`, and
[why](../one-position-for-a-dump.md#from-guesses-to-a-contract)). Once the lock is overtaken, a consistent snapshot of that account shares its
position or gets error 1297, and under the global lock so does each other read. Until 62e3f35c a worker in another process was missed under a
table lock, and under a global lock that its own program also used.

Other nodes are outside the contract, as in MySQL, and the manual says so. A dump whose workers are connections of the locking process is mostly caught there:

- The leader hears of a lock before that is granted, and twice a second after. A snapshot asks it for its program's locks elsewhere, waits for
  their position, and gets error 1297 if it is past that (`engine/lockposts.go`). A follower goes on without the answer.
- Each node remembers when each program last took which position (`repo.Readers`). `UNLOCK TABLES` has the leader put a roll call in the routes, and gets
  error 1213 unless every follower that may have served during the lock vouches for it (`engine/rollcalls.go`). No read asks anybody for that.
- A silent primary is not waited for, since a dump must outlast the loss of one. So a snapshot there needs the leader's answer, and the lock
  fails if a primary is silent and some leader may have missed it.

**Still open,** on the lock's node, are workers of another account, and workers that open no consistent snapshot under a table lock. `UNLOCK TABLES` gets
error 1213 for them only if the lock's holder has read nothing itself (`engine/lockwatch.go`).

On other nodes, these are not noticed:

- workers of another process;
- a plain `BEGIN` on a primary that falls silent before the roll call, or a read on a cut-off node by a bound looser than the node's own limit;
- a worker that said a plain `BEGIN` or could not ask the leader, if there is no roll call. That is so if the lock ends without
  `UNLOCK TABLES`, or is a table lock that looks like an ordinary one on its node.

**Test.** Those in `server/lockcover_test.go`, and `TestAWorkerInAnotherProcessReadsThePositionOfTheLockOrIsRefused`, seen to fail.
For other nodes, `TestUnlockingFailsIfAPlainReaderOnAnotherNodeHasReadPastTheLock`, seen to fail, `TestUnlockingAsksEveryNodeThatMayHaveHadAWorker`,
`TestAWorkerOnAnotherNodeReadsThePositionOfTheLockOrIsRefused`, `TestAWorkerOnANodeThatLagsWaitsForThePositionOfTheLock`,
`TestADumpThatIsSpreadOverNodesIsOfOneStateOrFails` and `TestAReadLockDoesNotCoverOtherNodes`. The open cases are the expected failures in
`TestAWorkerThatLooksLikeAnyReaderReadsThePositionOfTheLock`.

**Cost.** An application that logs in as the dump's user cannot read on that node under an overtaken global lock, and a second dump of that user can be refused.
A read lock and a consistent snapshot each take a call to the leader. A global lock and its `UNLOCK TABLES` each take an answer from every node.
For 33 s after a follower dies, by default, a global lock waits. A follower that stops, or a node that starts, while the lock is held fails the dump.
`mysqldump`, drivers that name no process, and nodes that serve without proof ask nobody. A program that holds the global lock and reads on other
connections for other reasons gets an error too, on any node.

**Tried and failed.** Failing every `UNLOCK TABLES` whose lock was overtaken was weighed, and not built: it would fail each sound dump under writes.
A snapshot that needs the leader [failed lone readers in an outage](pooled-table-lock-fails-in-outage.md).

**One case had a fix, which was given up by choice.** At 34803198 a snapshot that could not ask the leader was refused, so a worker on a cut-off node could not
tear a dump. Now only `UNLOCK TABLES` notices it, and not if the holder disconnects, ignores the error, or has a table lock that looks ordinary.
Such a worker sends what a lone snapshot does. Refusing both failed every consistent snapshot at a replica in every outage, which 49fb151c answered.
The tear needs a dump that is spread over nodes, a fault and such a holder together, and 49fb151c has it too.

**Why the other cases on other nodes stay.** The lock's node sees the same as in an ordinary fault or under an ordinary table lock, and the worker's node the same
as for any reader. Failing either [was a bug](silent-leader-fails-sound-dump.md) of its own.

**Why the cases on the lock's own node stay.** One connection locks and reads table A. A write to A and B is confirmed at a primary. A connection of another
account, or any plain reader if that is a table lock, reads B on the lock's node, and the first unlocks. That is either `mysqldump` beside an application, or a script with a worker,
byte for byte. Each way to make the script right breaks a promise to the first two:

| The node could | Which breaks |
|---|---|
| Make the write wait, as MySQL does | Table locks keep nobody waiting, and queries delay no writes. Any reader of any replica could stop the cluster. With a bound, the case returns once that has passed, and a plain `mysqldump` holds its locks for the whole dump |
| Hold its own log back | Queries do not delay replication. A primary cannot, since it reads the latest position |
| Show the reader the lock's position | A node never shows less than it has shown, and a primary reads the latest |
| Refuse the reader | A sound node answers reads. Any read-only user could stop all reads of a node, and each plain `mysqldump` would stop its user's application |
| Fail the `UNLOCK TABLES` | Dumps work on any node under writes |

