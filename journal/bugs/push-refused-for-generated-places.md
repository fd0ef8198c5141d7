# A push is refused for the places of a generated column

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the check of pushes](../checking-a-push.md) with Dolt 2.3.0, before its release.

**How it showed.** A table had `s DOUBLE(8,2) AS (w * 1.1) STORED`. An insert in a clone was refused at the push, and so was an update of an unrelated column.
The error said to correct the value, which no statement can set.

**Cause.** Dolt computes the column anew whenever it writes the row, and does not round it.

**Fix.** In a generated column only a value out of range is refused, which other inputs can mend. Further places pass, and are
[shown as they are compared](q47-dolt-computes-other-values.md).

**Test.** `TestAPushMayHaveFurtherPlacesInAGeneratedColumn` in `internal/sql/server/pushed_test.go`. Seen to fail without the fix.
