# `ROUND(?) + unsigned_column` is refused for a negative sum

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run check at a2eff72, as a lead, and repeated beside MySQL 9.6 at 41a8bc77.

**How it showed.** With -4 and 1 it gave error 1690. MySQL gives -3.

**Cause.** MySQL takes the parameter of `ROUND` and `TRUNCATE` for a `DECIMAL`. We took it as it was sent.

**Fix.** An integer that is bound there becomes a `DECIMAL` (`compat/parameters.go`).

**Test.** `TestARoundedParameterHasASign` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
