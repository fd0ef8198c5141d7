# `total + ?` from node's mysql2 stores a wrong sum above 2^53

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of leads from earlier tests, at cffe5d5.

**How it showed.** `UPDATE t SET big = big + ?` with 2 made 9007199254740994 of 9007199254740993. `id / ?` and
`COALESCE(big, ?)` gave a `DOUBLE`. MySQL 9.6 was exact.

**Cause.** mysql2 3.27 sends a whole number as a `DOUBLE`, unless the server describes its parameter as an integer. We
described each as `VARBINARY`.

**Fix.** A parameter in arithmetic, or among the choices of `COALESCE`, `IF` and their like, is described as `BIGINT` if
the other operands are integers (`compat/wholeparameters.go`). Taking every whole `DOUBLE` for an integer was rejected:
it would change `n / ?` for drivers that mean a `DOUBLE`.

**Test.** `TestAParameterAmongIntegersIsDescribedAsOne` in `internal/sql/server/protocol_test.go`, which fails without
the fix.

**Cost.** Preparing a statement walks its plan once more.
