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
