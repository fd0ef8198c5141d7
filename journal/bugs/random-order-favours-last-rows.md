# `ORDER BY RAND() LIMIT 1` gives one of the last few rows

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model's own trials beside MySQL, at 0db1bb5a.

**How it showed.** Of 3,600 rows it gave 3594, 3598 and 3592. 9cc68fa does the same: 3,600 draws gave 28 different rows.

**Cause.** The engine computes the keys of a sort anew for each comparison, so an early row had to win every later draw.
Only `RAND(seed)` was drawn beforehand.

**Fix.** Each key with `RAND`, `UUID` or their like is computed once for each row (now as every key is, in `compat/execution/sorts.go`).

**Test.** `TestARandomOrderFavoursNoRows` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
