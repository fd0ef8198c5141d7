# A unique index on a `CAST` to text takes equal texts

- **Grade:** 1
- **State:** fixed, and never released

**Found by** an independent, model-run test of clients and SQL. No release had it.

**How it showed.** `UNIQUE ((CAST(doc->>'$.name' AS CHAR(80))))` took 'ann ' beside 'ann'.

**Cause.** [A unique key goes by the collation that a query would use](unique-text-takes-twins.md). That was derived for a connection with
the default collation, while the hidden column has that of its maker.

**Fix.** It is derived for a connection with the hidden column's collation.

**Test.** `TestAUniqueExpressionHasTheCollationThatItsMakersQueriesHave` in `internal/sql/compat`.

**Cost.** None.
