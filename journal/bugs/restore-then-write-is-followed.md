# A mirror follows a restored source that was written to and collected

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test with Dolt 2.3.0, at db34dfc.

**How it showed.** A Dolt server was put back from a copy, took one commit and collected, all while the mirror was cut off. The mirror forced
`main`, and three commits went from every replica.

**Cause.** A collection excused any move to a commit that the ref had never had.

**Fix.** [A collection that the mirror did not watch](../evidence-of-a-restore.md#a-collection-that-nobody-watched) excuses no loss.

**Test.** `TestACollectionHidesNoRestoreFromAMirrorThatWasAway` in `internal/dolt/mirror/continuity_test.go`. Seen to fail without the fix.

**Cost.** A user's delete or force also pauses the mirror, if the source collects before the mirror is connected again.
