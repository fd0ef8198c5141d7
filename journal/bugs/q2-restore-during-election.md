# A restore during an election brings a deleted branch back

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** a reading of the journal, and then an independent, model-run test of the Dolt connector and the change feed, at
9cc68fa.

**How it showed.** A `file://` remote was put back while the leader died, and the new leader followed it.

**Cause.** The last root was only in the old leader's memory.

**Fix.** The cursor records it for every kind of source. Each case of the test meets a new leader.

**Test.** `TestNoKindOfRestoreBringsARefBackOrMovesOneBackwards` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** Every entry of a `file://` mirror now moves the cursor.
