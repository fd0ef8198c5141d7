# A merged row gets a migration's placeholder if the table was empty

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main added a required column with the default `'TODO'`, filled it, and dropped the default, all while it had no rows. A branch's new row merged with `'TODO'`.

**Cause.** The first default was trusted if every row still had it, which is true of no rows. An `UPDATE` of none makes no commit.

**Fix.** The side must also still have a row from before the column was added. Without a primary key, it must have had rows then and have some now.

**Test.** `TestOnlyARowThatHasKeptAFirstDefaultShowsThatItIsNoPlaceholder`.

**Cost.** Django's `AddField` on an empty table refuses the new rows of a branch that has not run it.
