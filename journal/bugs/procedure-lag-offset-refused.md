# A procedure's variable is refused as the offset of `LAG` or `LEAD`

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of stored procedures beside MySQL 9.6, after cac4094b.

**How it showed.** `LAG(x, n)` got error 1105, though 9cc68fa answered. `LIMIT n` with a NULL got error 1815.

**Cause.** A variable is read through a cast, and the engine takes only a literal as an offset, and only a number in
`LIMIT`.

**Fix.** The offset is a plain literal. In `LIMIT`, NULL counts as 0, as in MySQL.

**Test.** `TestAProceduresVariableCountsRows` in `internal/sql/server/procedures_test.go`, which fails without the fix.

**Cost.** None.
