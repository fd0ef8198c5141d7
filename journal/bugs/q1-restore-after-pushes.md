# On a Dolt server that only takes pushes, every restore is followed

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** The later of two pushed commits went from every replica.

**Cause.** Pushes begin no journal, so the server looked freshly collected for good.

**Fix.** The rule in [evidence-of-a-restore](../evidence-of-a-restore.md).

**Test.** `TestNoKindOfRestoreBringsARefBackOrMovesOneBackwards` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** A rewrite that leaves the same bytes as a restore now pauses the mirror too.
