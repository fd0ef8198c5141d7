# A forgotten pattern covers a joined replica that was promoted

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of a fresh fix, at 98a6a40.

**How it showed.** After `forget 'web.*'` every follower left the primary web.A.

**Cause.** Voters were spared only from exact names.

**Fix.** The rules name each voter that a pattern would cover as spared.

**Test.** `TestAPatternSparesAVoter` in `internal/primary`. It was seen to fail without the fix.

**Cost.** None.
