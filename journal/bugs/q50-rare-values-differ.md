# Rare expressions have other values than in MySQL, with no error

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** generated SQL against MySQL, before 9cc68fa.

**How it showed.** `1/3*3` is 1.0000, and 0.9999 in MySQL 9.6. `IF` between a `BIT` and a number gives 65, not `A`.
`EXTRACT(WEEK FROM 0)` is NULL, not 613566757.

**Cause.** Each has its own: the hidden digits of a quotient, the type that joins a `BIT` and a number, and an overflow
in MySQL.

**Fix.** None. `LEAST` of a `FLOAT` and a text, `CREATE TABLE AS` of a `SUM`, and `'2024-00-10' + INTERVAL 1 DAY` were
tried once each, and agreed with MySQL. Seed 70038 and `BETWEEN` from an impossible day were not tried again.

**Test.** `TestRareExpressionsHaveTheValuesOfMySQL` in `internal/sql/compat/rarevalues_test.go` shows the first two.

**Known issue.** A few rare expressions differ from MySQL's with no error, such as the last digit of `1/3*3`, and `IF`
between a `BIT` and a number. Use `ROUND` or `CAST` where that matters.
