# A read lock that was abandoned in a fault refuses its process's next dump on another node

- **Grade:** 3
- **State:** open

**Found by** independent, model-run tests of dumps under kills and pauses. No release has it.

**How it showed.** Dumps with all connections on one node got error 1297, "on another node": 17 of 395 in one run, and 30 of 199 in another.

**Cause.** The leader remembers a lock for 10 s unless it hears of its end, and refuses that program's snapshots elsewhere meanwhile. A test shows
this for a node that has died. The failures of those runs were not traced one by one.

**Fix.** None was tried. The leader cannot tell a dead node from one that is cut off with the lock still held. A snapshot that shares a lock on its
own node could go on, and leave the other lock to its roll call, but that would tear a dump whose holder does not heed `UNLOCK TABLES`.

**Test.** The expected failure `TestALockWhoseNodeHasDiedRefusesNoLaterDump`.
