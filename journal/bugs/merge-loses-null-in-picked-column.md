# An edit to NULL is lost in a column that both sides added

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Both sides had a column with `DEFAULT CURRENT_TIMESTAMP`, and one set a cell to `NULL`. The merge kept the time. An edit to a newly first member of a required `ENUM` vanished too.

**Cause.** The base's rows got a value that no row had begun with, and an edit to that value looked like none.

**Fix.** A start is unknown if the default varies, differs between the sides, or has been through a type in which it gives another value. Cells that differ there clash, and a winner settles them. If only one side has such a column, a delete clashes; with a varying default, only if the cell is not what it was in the commit that added the column. An `ENUM` starts with the member that was first when it was added.

**Test.** `TestNoEditIsLostInAColumnThatBothSidesAddedWithAnUnknownStart` and `TestADeleteClashesWithAnEditOfAColumnWhoseDefaultVaries`.

**Cost.** The preview counts such a clash as one of the schema. No side can win it if the other has deleted the row and the winner has the `NULL`.
