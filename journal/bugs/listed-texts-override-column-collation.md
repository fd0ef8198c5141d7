# Literals in a derived table, `VALUES` or a `UNION` override a column's collation

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of SQL. It is in 9cc68fa too.

**How it showed.** In a `utf8mb4_0900_ai_ci` database, on a connection with the default collation, `DELETE FROM tags WHERE name NOT IN
(SELECT 'red' UNION SELECT 'blue')` deleted `Red` and `Blue` too. A join with such a list found no row.

**Cause.** In MySQL a text that comes only from literals or parameters yields to a column's collation, through any number of derived
tables. The engine ranks every reference with a column, and of two columns the binary collation wins. The generated comparisons with
MySQL give the connection the database's collation, and so could not see it.

**Fix.** Each result of a derived table, a set operation, `VALUES` or a subquery is traced to its sources (`compat/coercibletexts.go`). If
none is a column, its references say so. That is done only in a plan that has several collations. An `ENUM` in a `UNION` with a literal,
and a scalar subquery of a column, had lost their rank, and now keep it.

**Test.** `TestListedTextsYieldToAColumnsCollation` and `TestATextFromAColumnKeepsItsRank` in `internal/sql/compat`.

**Cost.** One more walk over each plan, and over each subquery that gives a text.
