# A mirror follows a restore that loses its default branch

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the mirror's fixes, at 86852e7.

**How it showed.** Main went back and a deleted branch returned, with no pause. 9cc68fa did the same.

**Cause.** The delete of the default is withheld, so that branch counted as later work that still stands.

**Fix.** A ref whose change is withheld does not stand.

**Test.** `TestADefaultBranchThatARestoreLostIsNoLaterWork` in `internal/dolt/mirror/restores_test.go`. Seen to fail without the
fix.

**Cost.** None.
