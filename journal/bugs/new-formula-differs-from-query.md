# A few formulas store another value than a query computes

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed d7880a28.

**How it showed.** `a + INTERVAL b DAY` with a double of 2.5 stores a day later than a query and MySQL give. `LEAST` of a date and a text
keeps the time. `COALESCE(NULL, a_float)`, a double as a `YEAR`, and some texts of a `FLOAT(M,D)` differ too.

**Cause.** Queries were mended, while [definitions keep their values](upgrade-changes-stored-formulas.md). Nothing stored tells a new
definition from an old one.

**Fix.** A new definition is stored in a spelling that has the query's value under the old rules too (`functions/definedspellings.go`), or is
refused with error 1235 (`tabledef/newvalues.go`).

| Written | Stored |
|---|---|
| A float that counts days, months or hours | `ROUND` of it |
| `LEAST` or `GREATEST` of dates and texts | Each is cast to the type of the dates |
| `COALESCE(NULL, a_float)` | Without the `NULL` |
| A float as a `YEAR` | Refused, unless it is rounded or cut |
| A `FLOAT(M,D)` as a time or a JSON key, or in a text through an `IF` whose other result has other places | Refused |

An `ALTER` is refused too if a column's new type would need another spelling. [Older definitions](older-formula-differs-from-query.md) keep
their values.

**Test.** `internal/sql/compat/newformulas_test.go`.

**Cost.** `SHOW CREATE TABLE` has the new spelling. The dump of an older table with a refused form needs the change that the error names. An
index on such an `INTERVAL` refuses the count 2.5, for which Dolt's `ROUND` gives another key.
