# `SELECT AVG(q) INTO @w` keeps four places

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run check at a2eff72, as a lead, and repeated beside MySQL 9.6 at 41a8bc77.

**How it showed.** The variable had 0.3333, and 0.333333333 in MySQL.

**Cause.** The [fix of averages](average-rounded-too-early.md) knew `SET` and `INSERT`, but not `INTO`.

**Fix.** `INTO` keeps the further places too (`compat/averagedigits.go`).

**Test.** `TestAnAverageIsRoundedOnlyWhereItIsShown` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
