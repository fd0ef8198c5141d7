# An `UPDATE` with `CASE` or `IF` from node's mysql2 rounds the `BIGINT`s of the rows that it should leave alone

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at ba2aee6. 9cc68fa has it too.

**How it showed.** `UPDATE t SET a = CASE WHEN id = ? THEN ? ELSE a END` made 1234567890123456768 of 1234567890123456789
in another row. So did `IF(id = ?, ?, a)` and `b + ? * ?`.

**Cause.** The [first mend](whole-parameter-sent-as-double.md) looked only at a parameter's neighbours, and counted a
condition among them.

**Fix.** Each expression's operands are split into those that share a type and the others. Parameters with no other
operand beside them take their type from further out, up to the column that is assigned or compared
(`compat/wholeparameters.go`).

**Test.** `TestAParameterAmongIntegersIsDescribedAsOne` in `internal/sql/server/protocol_test.go`, whose new cases fail
without the fix. 34 statements through mysql2 3.27 gave MySQL 9.6's answer, or the exact one where MySQL rounds.

**Cost.** Preparing a statement walks its plan once more.
