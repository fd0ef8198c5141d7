# An index gives other rows than a scan for a constant of another kind

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of 19 types of column, with and without an index, beside 28 constants, against MySQL.

**How it showed.** On an indexed integer, `x <> '1.1'` lost the rows with 1. A constant that a `DECIMAL`, `ENUM`, `YEAR` or
`BIT` cannot hold failed the statement.

**Cause.** go-mysql-server converts the constant to the column's type, and makes a range of the result.

**Fix.** `table.RangeFilter` lets a constant end a range only if it is of a listed kind for its column, and fits it.

**Test.** `TestAConstantEndsARangeOnlyIfItsColumnHoldsIt` in `internal/sql/compat/comparednumbers_test.go`. Its cases were
seen to fail against the program of 9cc68fa.

**Cost.** Any other such condition scans the table, as one on the number of an `ENUM` does.
