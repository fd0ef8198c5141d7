# A container that passes for a dump's process is shown the old position of its read lock

- **Grade:** 2
- **State:** open

**Found by** a model-run review of the code, at 49fb151c.

**How it showed.** Behind a balancer, containers of one user can have the same host and `_pid`. While one holds a read
lock, the consistent snapshots of another read the lock's position, and may lack a write that it made on another
connection.

**Cause.** A program is known only by those attributes.

**Fix.** In part. Once any connection of that name has written on the lock's node, or has had a query answered from a newer position, the name's snapshots
get error 1297. `mysqldump` shares its position with no other connection. A namesake that has done neither sends the same bytes as a worker, and is
still taken for one. A token for workers would tell them apart, but no dump tool sends one.

**Test.** `TestAReadLockTakesNoNamesakeOfItsProgramBack`, `TestANamesakeOfALocksProgramSeesItsOwnWriteOnANewConnection`, and the expected failure
`TestANamesakeOfALocksProgramSeesItsWriteAtAnotherPrimary`.

**Cost.** A namesake's query or write can make the dump fail. So can a write of the dumping process itself, which in MySQL would wait.

**Tried and failed.** No fix for the rest keeps all promises. After a write at another node, the lock's node is sent a lock and a consistent snapshot
under one name, as by any dump under writes. The log does not say which process wrote, and a read elsewhere leaves no trace at all. Only a
lock that stops writers avoids the choice, and [that breaks others](parallel-dump-still-torn.md).
