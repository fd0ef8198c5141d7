# A mirror follows a restore from a copy made just after a collection

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** a reading of the journal, and then an independent, model-run test of the Dolt connector and the change feed, at
9cc68fa.

**How it showed.** Later commits went from every replica, and a deleted branch returned.

**Cause.** Any store with an old generation and no older journal was excused as collected.

**Fix.** The rule in [evidence-of-a-restore](../evidence-of-a-restore.md). A collection excuses a delete or new work, but not a
return or a move backwards.

**Test.** `TestNoKindOfRestoreBringsARefBackOrMovesOneBackwards` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** A rewrite that leaves the same bytes as a restore now pauses the mirror too.

**Tries that failed.** Taking a working set of the cursor's own second for a later one. The script then failed, since all its
steps took less than a second.

**A clone that was collected** and then served in the source's place lost all branches but one in the same way. Its tracking
refs are [no sign of it](deleted-pushed-branch-pauses-mirror.md). But Dolt makes `refs/internal/create` with each database,
and no user can delete that. With Dolt 2.3.0 it outlasted `dolt_gc()`, `dolt gc --full` and a backup's restore, and a clone
lacked it. So the cursor now notes whether its root has that ref, and a source that has lost it counts as another store.
`TestACloneThatWasCollectedDeletesNoBranch` in `clones_test.go` was seen to fail without this, and so was a run with Dolt.
The cursor has one more field. An earlier release drops it, and a mirror gains it with its next entry. A source that is itself a
clone has no such ref to lose: it can push its branches, delete them and collect, and then has the refs of its own clone.

**A restore that lost only new branches or tags,** from a store that was collected, was left at first. The files do not tell it
from a user's deletes. With Dolt 2.3.0, a collected store was copied. In the original a branch was created, given a
commit and deleted, and `dolt_gc()` was run. Its root and every table file, in name and bytes, then equalled those of
the copy, whether or not that was collected again. In other runs the files differed, with the same root, and with the
same sizes where those were compared, so a difference is no evidence either. A server gives a client nothing but that
root and those files. Pausing at every such delete was the first design: it stopped mirrors whenever a bot
cleaned up. The connection does tell them apart, so the mirror now pauses after
[a collection that it did not watch](../evidence-of-a-restore.md#a-collection-that-nobody-watched). That also covers the clone of a clone.
`TestACollectionHidesNoRestoreFromAMirrorThatWasAway` in `continuity_test.go` was seen to fail without it.
