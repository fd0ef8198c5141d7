# A push fails if a table has a check, and a virtual column whose formula fails

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at d7880a28. 49fb151c did not have it.

**How it showed.** With `v - 5` over an unsigned 1, and any `CHECK`, the push got an internal error.

**Cause.** The test of checks computed every virtual column, and gave up with it.

**Fix.** A failing formula excuses only the checks that read a virtual column, and only in that row.

**Test.** `TestAFormulaThatFailsNeitherRefusesAPushNorHidesABreach`, seen to fail.

**Cost.** None.
