# A mirror misses a restore when its last root had occurred before

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** A branch that was made, changed and deleted returned when a copy of the directory was put back.

**Cause.** Having the last root's chunk counted as proof, but a delete leads back to an earlier root.

**Fix.** The rule in [evidence-of-a-restore](../evidence-of-a-restore.md). The place in the journal comes first, and a root that
may have recurred excuses no return.

**Test.** `TestNoKindOfRestoreBringsARefBackOrMovesOneBackwards` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** A rewrite that leaves the same bytes as a restore now pauses the mirror too.
