# A full replica kept a deleted branch whose name another had taken

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of small disks, at 49fb151c.

**How it showed.** A replica had room for one import. A second came on `next`, `nightly` was deleted, and `next` took
its name. The replica never became whole.

**Cause.** During a gap a pass kept every earlier target of a name whose present target was lacking, also those of
deleted incarnations.

**Fix.** On a full disk a pass keeps only the latest present commit of each live ref, through renames too. [A forced
move](forced-branch-keeps-replica-full.md) still keeps the old data.

**Test.** `TestAFullReplicaFreesWhatABranchHadBeforeItWasReplaced` in `internal/store`.

**Cost.** A full follower fetches again what a new branch shares with a deleted one.
