# `ST_Transform` refuses a place beside the pole

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19, with Natural Earth's places.

**How it showed.** Latitude -89.9999998 got error 3037.

**Cause.** `Atanh(Sin)` rounds to infinity there.

**Fix.** `Asinh(Tan)`. Only the pole itself is refused.

**Test.** `TestAPlaceBesideThePoleIsProjected` in `internal/sql/spatial`.
