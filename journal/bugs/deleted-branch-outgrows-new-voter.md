# A new voter needs ten times the room for the log of a deleted branch, and never gets ready

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core. 49fb151c has it.

**How it showed.** After 80 scattered updates and the branch's delete, a store of 25 MB did not fit on a disk of 250.

**Cause.** A voter loaded the commits of its old log by hash. A stage holds every version of a chunk whole, and one delete reaches the whole
history.

**Fix.** It takes them as a copy, commit by commit, as it does those of a snapshot.

**Test.** `TestAVoterTakesTheCommitsOfItsOldLogAsACopy` in `internal/replication/transfer`.

**Cost.** Each batch of the log that lacks a commit costs a look at all refs. A snapshot waits for the batch that is under way.
