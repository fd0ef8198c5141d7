# A fraction matched a member in CASE and NULLIF

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** a comparison with MySQL 9.6, model-run.

**How it showed.** With `e ENUM('z','a')` at `'a'` and `d DOUBLE` at 2.1, `CASE e WHEN d` matched and `NULLIF(d, e)` was `NULL`,
though `e = d` was false. So it went with a `SET`, a `FLOAT` and a `DECIMAL`, in either order, in queries and in definitions.

**Cause.** The engine converts the number to the member's type: it cuts a float and rounds a decimal. Our rules spelt out the
conversion for `=`, `<`, `BETWEEN` and `IN`, but for these two forms only beside a constant.

| Option | Verdict |
|---|---|
| Widen the rule for constants | Definitions pass that rule, so stored values and keys would no longer match their formulas |
| Refuse the construct everywhere | As much code as the right answer |
| **A rule that only statements pass** | Chosen. A new definition that it would change is refused, and told to use `=`. An old one keeps its meaning, and [takes only the rows on which both agree](unique-text-takes-equal-values.md) |

Rows that are already stored keep the values that the old meaning gives them.

**Not copied.** In MySQL `(e, 1) IN ((d, 1), (d, 2))` is false when `d` is 2, although `(e, 1) = (d, 1)` is true. Here both are true.

**Tests.** `memberfractions_test.go` in `internal/sql/compat`, and `TestAnOldDefinitionTakesNoRowWhoseNumberItRoundsToAMember` in
`internal/sql/table`.
