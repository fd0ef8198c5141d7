# After a second import by GDAL, --theirs empties a row

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** An editor moved a road, and `ogr2ogr -overwrite` loaded the same file on main. `--theirs` set every attribute of that road to `NULL`. [Without a winner](import-again-refuses-merges.md) each change was refused.

**Cause.** GDAL creates a table with two columns and adds the others. Those counted as new, so the rows seemed strangers, and the winner's was taken whole, without its values.

**Fix.** Until a table that was made anew gets its first rows, a column that it gains continues its namesake. If it lacks a column in the end, [no side can win](reimport-under-new-heading-crosses-rows.md).

**Test.** `TestAReloadMayAddItsColumnsBeforeItsRows`, and `assertNoWinner` in `TestAReloadThatLacksAColumnDoesNotShowThatARowIsAsItWas`.

**Cost.** None is known.
