# A container that passes for a dump's process is shown the old position of its read lock

- **Grade:** 2
- **State:** open

**Found by** a model-run review of the code, at 49fb151c.

**How it showed.** Behind a balancer, containers of one user can have the same host and `_pid`. While one holds a read
lock, the consistent snapshots of another read the lock's position, and may lack a write that it made on another
connection.

**Cause.** A program is known only by those attributes.

**Fix.** In part. Once any connection of that name has had a query answered from a newer position, the name's snapshots
get error 1297, so no reader goes back. A namesake that has read nothing newer sends the same bytes as a worker, and is
still taken for one. A token for workers would tell them apart, but no dump tool sends one.

**Test.** `TestAReadLockTakesNoNamesakeOfItsProgramBack`, and the expected failure
`TestANamesakeOfALocksProgramSeesItsOwnWriteOnANewConnection`.

**Cost.** A namesake's query can make the dump fail.

**Tried and failed.** No fix keeps all promises. `TestTheWorkersOfADumpReadOneStateUnderWrites` and the expected failure send the same bytes: a lock, a
write, and a consistent snapshot, all under one name. The first needs the lock's position, and the second must not get it. Were the write
made at another primary, the node could not even see its name, so refusing would fail every parallel dump under writes. Only a
lock that stops writers avoids the choice, and [that breaks others](parallel-dump-still-torn.md).
