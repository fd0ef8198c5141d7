# A merged row breaks a check beside a column that was added again

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main dropped a column and its check and added both again. A branch's edit merged beside the column's default, and broke the check.

**Cause.** A row was tested only if the two layouts differed, though the merge had changed it.

**Fix.** A column that was added again is now another column, so the layouts differ and each row is tested. The code that
rewrote such a row within one layout is gone.

**Test.** `TestARowIsCheckedBesideAColumnThatWasAddedAgain`.

**Cost.** None is known.
