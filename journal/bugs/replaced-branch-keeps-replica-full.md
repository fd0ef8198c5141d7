# A full replica kept a deleted branch whose name another had taken

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of small disks, at 49fb151c.

**How it showed.** A replica had room for one import. A second came on `next`, `nightly` was deleted, and `next` took
its name. The replica never became whole.

**Cause.** During a gap a pass kept every earlier target of a name whose present target was lacking, also those of
deleted incarnations. A forced move did the same.

**Fix.** On a full disk a pass keeps only the commits that a lacking target descends from, through renames too.

**Test.** `TestAFullReplicaFreesWhatABranchHadBeforeItWasReplaced` in `internal/store`.

**Cost.** A full follower fetches again what a forced branch shares with its former self.
