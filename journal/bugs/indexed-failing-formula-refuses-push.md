# A push fails if an indexed formula overflows in any of its commits

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the check at the door](../sealed-tables.md#checking-at-the-door), at 9a152770. No release had it.

**How it showed.** With an index on `v - 5` and an unsigned 1, which Dolt takes, the push got an internal error. A later commit could not mend that.

**Cause.** The check computes each row's entry, and gave up with our formula. It is the third of [its kind](failing-formula-refuses-push.md).

**Fix.** Where our formula fails, the row calls for the entry that Dolt's gives. A reader's check of an index does the same.

**Test.** `TestAnIndexMayArriveWhoseFormulaFailsOnlyHere`, seen to fail.

**Cost.** None for other rows.
