# `GROUP_CONCAT ... ORDER BY` a `TIME` sorts it as a text

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, as a lead, and then a comparison with MySQL 9.6.

**How it showed.** 100:00:00 came before 20:00:00, and -01:00:00 before -02:00:00.

**Cause.** Dates, times and documents were converted to texts among all children of the call, which include its sort
keys.

**Fix.** The keys keep their types.

**Test.** `TestGroupConcatSortsTimesAsTimes` in `internal/sql/compat/datecasts_test.go`, which fails without the fix.

**Cost.** None.
