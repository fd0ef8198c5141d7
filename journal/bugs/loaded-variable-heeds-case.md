# A variable of LOAD DATA is compared with case, so wrong values are stored

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of loads, at a5b1b4fe. 49fb151c has it too.

**How it showed.** `LOAD DATA ... (id, @on) SET active = (@on = 'true')` stored 0 for the field `TRUE`, where MySQL 9.6 stores 1. `CASE`, `LIKE` and `NULLIF`
were wrong alike, for utf8mb4 and latin1 files. Also, `SET v = GREATEST(@n, 9)` got error 1105 in a new session.

**Cause.** `Rows.take` (`loaddata/loaddata.go`) types the variable by `ApproximateTypeFromValue`, which gives it `utf8mb4_0900_bin`. And the `SET` clause is
planned before the variable has a type.

**Fix.** Each use of such a variable in `SET` is given its type while it is planned, and the variable keeps that afterwards
(`functions/loadedvariables.go`). As in MySQL, that has the default collation of the file's `CHARACTER SET`, or else the current database's.

**Test.** `TestALoadedVariableIsComparedWithoutCase` in `internal/sql/server`.

**Cost.** A load that relied on the case of a variable needs `COLLATE`.

**Tried and failed.** The first version made a `?` of the bytes of any character that a file of `utf8mb3` or `ascii` should not have. Where bytes
matter, such a variable is `utf8mb4` (`TestLoadDataKeepsTheBytesOfValues`).
