# A container that passes for a dump's process is shown the old position of its read lock

- **Grade:** 2
- **State:** a documented limit

**Found by** a model-run review of the code, at 49fb151c.

**How it showed.** Behind a balancer, containers of one user can have the same host and `_pid`. While one holds a read
lock, the consistent snapshots of another read the lock's position, and may lack a write that it made on another
connection.

**Cause.** A program is known only by those attributes.

**Fix.** In part. Once any connection of that name has written on the lock's node, or has had a query answered there from a newer position, the name's snapshots
get error 1297. On a primary, so they do after a write at any primary: a request's ID ends in a check of its random part and the program, and the snapshot
looks through the log since the lock (`repo.Program`). A follower need not, since it may lack another connection's write anyway.
`mysqldump` shares its position with no other connection. A namesake that has done none of that sends the same bytes as a worker, and is
still taken for one. A token for workers would tell them apart, but no dump tool sends one.

**Test.** `TestAReadLockTakesNoNamesakeOfItsProgramBack`, `TestANamesakeOfALocksProgramSeesItsOwnWriteOnANewConnection`,
`TestANamesakeOfALocksProgramSeesItsWriteAtAnotherPrimary`, which failed before, and `TestANamesakeOfALocksProgramThatHasOnlyReadElsewhereSharesItsPosition`.
That one is within the promises: a snapshot that shares a lock starts with it, and a client that moves between nodes needs a minimum position.

**Cost.** A namesake's query or write can make the dump fail. So can a write of the dumping process itself, which in MySQL would wait. Each write takes one more
SHA-256 of 44 bytes, and a request's ID has 96 random bits, not 128.

**Why the rest stays.** A read elsewhere leaves no trace in the log. Each worker could call the roll, as `UNLOCK TABLES` does, but a primary that has answered
the read may since have died. Refusing every worker then would fail sound dumps in an ordinary fault. Only a
lock that stops writers avoids the choice, and [that breaks others](parallel-dump-still-torn.md).
