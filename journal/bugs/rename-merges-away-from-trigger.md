# A rename merges away from a trigger

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Dolt added a trigger while a branch renamed its table. After the merge, inserts passed the trigger by.

**Cause.** Triggers were not tested against the merged tables.

**Fix.** The merge clashes if a trigger's table is gone, or lacks a column that it had on the trigger's side.

**Test.** `TestATriggerIsNotMergedAwayFromItsTable`.

**Cost.** Each merge of branches lists the triggers.
