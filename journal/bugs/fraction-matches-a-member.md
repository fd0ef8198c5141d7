# A fraction matches a member in CASE and NULLIF

- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6.

**How it showed.** With an `ENUM` at its second member and a `DOUBLE` of 2.1, `CASE e WHEN d` matches, though `e = d` is false.

**Cause.** The engine converts the number to the member's type.

**Fix.** A statement compares the member's number (`typing/numberpairs.go`). A stored definition keeps Dolt's meaning, by which its
values and keys were computed, and a new one is refused and told to use `=`.

**Test.** `memberfractions_test.go` in `internal/sql/compat`.

**Cost.** The dump of a table with such a definition needs that change.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** a comparison with MySQL 9.6, model-run.

**How it showed.** With `e ENUM('z','a')` at `'a'` and `d DOUBLE` at 2.1, `CASE e WHEN d` matched and `NULLIF(d, e)` was `NULL`,
though `e = d` was false. So it went with a `SET`, a `FLOAT` and a `DECIMAL`, in either order, in queries and in definitions.

**Cause.** The engine converts the number to the member's type: it cuts a float and rounds a decimal. Our rules spelt out the
conversion for `=`, `<`, `BETWEEN` and `IN`, but for these two forms only beside a constant.

| Option | Verdict |
|---|---|
| Widen the rule for constants | Definitions pass that rule, so stored values and keys would no longer match their formulas |
| Refuse the construct everywhere | As much code as the right answer |
| **A rule that only statements pass** | Chosen. A new definition that it would change is refused, and told to use `=`. An old one keeps its meaning, and [takes only the rows on which both agree](unique-text-takes-twins.md) |

Rows that are already stored keep the values that the old meaning gives them.

**Not copied.** In MySQL `(e, 1) IN ((d, 1), (d, 2))` is false when `d` is 2, although `(e, 1) = (d, 1)` is true. Here both are true.

**Tests.** `memberfractions_test.go` in `internal/sql/compat`, and `TestAnOldDefinitionTakesNoRowWhoseNumberItRoundsToAMember` in
`internal/sql/table`.
