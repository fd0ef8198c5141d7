# A variable of LOAD DATA is compared with case, so wrong values are stored

- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of loads, at a5b1b4fe. 49fb151c has it too.

**How it showed.** `LOAD DATA ... (id, @on) SET active = (@on = 'true')` stored 0 for the field `TRUE`, where MySQL 9.6 stores 1. `CASE`, `LIKE` and `NULLIF`
were wrong alike, for utf8mb4 and latin1 files. Also, `SET v = GREATEST(@n, 9)` got error 1105 in a new session.

**Cause.** `Rows.take` (`loaddata/loaddata.go`) types the variable by `ApproximateTypeFromValue`, which gives it `utf8mb4_0900_bin`. And the `SET` clause is
planned before the variable has a type.

**Fix.** None was tried.

**Test.** The expected failure `TestALoadedVariableIsComparedWithoutCase`. It does not cover `GREATEST`.
