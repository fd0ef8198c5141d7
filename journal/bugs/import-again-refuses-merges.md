# After a second import by GDAL, each change of a branch is refused

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main had no difference from the base, yet the merge asked for `--column` for each column in turn.

**Cause.** That of [the emptied row](theirs-after-import-empties-row.md).

**Fix.** The same. A clash now offers a namesake first.

**Test.** `TestAReloadMayAddItsColumnsBeforeItsRows`.

**Cost.** None is known.
