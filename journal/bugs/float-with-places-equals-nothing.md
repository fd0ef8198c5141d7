# 19.99 in a `FLOAT(8,2)` does not equal 19.99

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of types, at 41a8bc77.

**How it showed.** `WHERE price = 19.99` missed it, and `DELETE ... WHERE price < 19.99` removed it. A `SUM` of 0.10 and
0.20 was not 0.3. 9cc68fa does the same.

**Cause.** MySQL compares a value with declared places to those places. Here they counted [only when it was
written](number-attributes-ignored.md).

**Fix.** The places are followed from a table's columns through derived tables, sums, differences, products, choices,
`SUM`, `MIN` and `MAX` (`compat/floatplaces.go`). A constant becomes the value that the column would hold, so an index
still serves. As in MySQL, `BETWEEN` and a list of several
items compare exactly. Rows, `NULLIF`, quotients and a `UNION` have [their own entry](float-places-count-truncated.md).

To read each such column as a `DOUBLE` was rejected. It would change what is copied to a `DOUBLE` or a shape, and make
the column unequal to a plain `FLOAT`.

**Test.** `TestAFloatIsComparedAndSpeltToItsDeclaredPlaces` in `internal/sql/compat/fit_test.go`.

**Cost.** None.
