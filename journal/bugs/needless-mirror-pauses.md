# A mirror pauses when its source deletes a merged branch and collects during a cut

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at 49fb151c.

**How it showed.** No commit was lost, yet the mirror paused, and the replicas came to refuse the database.

**Cause.** After a collection that the mirror had not watched, every delete was suspect.

**Fix.** A branch's delete is followed if another branch moves forwards with it, to a new commit that reaches the
deleted one. Any other delete still pauses the mirror then, since a restore leaves the same files.

**Test.** `TestTheDeleteOfAMergedBranchIsFollowedThroughACollectionThatTheMirrorMissed` in `internal/dolt/mirror`.

**Cost.** None.
