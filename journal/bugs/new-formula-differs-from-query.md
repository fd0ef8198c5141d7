# A few formulas store another value than a query computes

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed d7880a28.

**How it showed.** `a + INTERVAL b DAY` with a double of 2.5 stores a day later than a query and MySQL give. `LEAST` of a date and a text
keeps the time. `COALESCE(NULL, a_float)`, a double as a `YEAR`, and some texts of a `FLOAT(M,D)` differ too.

**Cause.** Queries were mended, while [definitions keep their values](upgrade-changes-stored-formulas.md). Nothing stored tells a new
definition from an old one.

**Fix.** A new definition is stored in a spelling that has the query's value under the old rules too (`tabledef/newvalues.go`).

| Written | Stored |
|---|---|
| A float that counts days, months or hours | `IF(MOD(ABS(x), 2) - 0.5, ROUND(x), TRUNCATE(x, 0))` |
| `LEAST` or `GREATEST` of dates and texts | Each is cast to the type of the dates |
| `COALESCE(NULL, a_float)` | Without the `NULL` |
| A float as a `YEAR` | `FLOOR` of it |
| A chosen `FLOAT` in a text | Cast to a `DOUBLE` |
| A `FLOAT(M,D)` as a time or a JSON key, or in a text through an `IF` whose other result has other places | `CONCAT` of it, or of each result |

An `ALTER` is refused with error 1235 if a column's new type would need another spelling. [Older definitions](older-formula-differs-from-query.md) keep
their values.

**Test.** `internal/sql/compat/newformulas_test.go`.

**Cost.** `SHOW CREATE TABLE` has the new spelling.

**Tried and failed.** Refusing the last three forms, and a plain `ROUND` for a count, [kept dumps from loading](float-formula-no-longer-loads.md).
