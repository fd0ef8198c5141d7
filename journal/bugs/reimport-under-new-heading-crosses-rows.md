# An edit lands in another row of a reload that renamed a column

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main loaded a table again in another order, with `name` now called `title`. A branch's edit landed in another row whose remaining columns agreed.

**Cause.** Rows, and the table as a whole, were compared only in the columns that both had.

**Fix.** A reload that lacks a column shows no row to be as it was, and no side can win. Once `--column` has paired it, the rows are compared in it too.
The first version let a `NULL` in the lost column pass. The random test found that wrong at seed 1519.

**Test.** `TestAReloadThatLacksAColumnDoesNotShowThatARowIsAsItWas`.

**Cost.** A reload without a column needs `--column=TABLE.OLD=`.
