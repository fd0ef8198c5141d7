# A merge computes a stored formula again in its own time zone

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main added `DATE(seen)` in +09:00. A branch that had migrated too edited another cell and merged in UTC, and the day went back.

**Cause.** The merge computed the column for the side that lacked it, and then preferred that side's value.

**Fix.** Of two results of the same inputs it takes the one that is not the base's.

**Test.** `TestAFormulaKeepsTheZoneOfTheSideThatAddedIt`.

**Cost.** None is known.
