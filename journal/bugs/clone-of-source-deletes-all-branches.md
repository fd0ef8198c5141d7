# A source that is replaced by a `dolt clone` of itself makes the mirror delete every branch but main

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](recloned-source-deletes-all-branches.md), at 402c9f8. 9cc68fa has it too.

**How it showed.** A Dolt server was moved by cloning it, and the clone was served at the old address. The mirror deleted three branches,
and did not pause.

**Cause.** A clone of a server has its journal. Dolt then deletes every branch there, one in each root, and makes one anew. The mirror
replayed those deletes as a user's.

**Fix.** Before it takes the first of several deletes in a row, the mirror reads on to their end. If no branch is left there, which no user
can bring about, it pauses (`internal/dolt/mirror/wipes.go`). Only a delete that ends the journal is taken without that, so that no
ordinary delete waits. At first that went for any delete that ended a read of 8 MiB, so a clone could still delete one branch before the pause.

**Test.** `TestACloneThatHasTheSourcesJournalDeletesNoBranch` in `internal/dolt/mirror/restores_test.go`, seen to fail without the fix. The
script that showed it passes. `TestAClonesFirstDeleteIsNotTakenWhenItEndsARead` in `clones_test.go` was seen to fail with that first rule.

**Cost.** The roots of a run of deletes are read twice, and so is the part of a busy journal that follows a delete.
