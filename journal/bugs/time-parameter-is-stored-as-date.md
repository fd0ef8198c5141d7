# A TIME parameter is stored in a DATETIME as a date

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** 10:11:12 was stored as 2010-11-12. `ADDTIME` of a DATE parameter gave 09:20:24.

**Cause.** The protocol layer turned dates and times into texts.

**Fix.** [One rule](../typed-parameters.md) gives each parameter its type. A date or a time becomes just what its typed
literal does. A text column beside such a literal got error 1292 at a row that is no date. Since parameters would have
met that too, it now answers as in MySQL.

**Test.** `TestAParameterHasTheTypeOfItsPlace` in `internal/sql/server/parameters_test.go`, and
`TestAParameterIsStoredAsItsLiteralIs` beside it.

**Cost.** A query with a date among its parameters is never a fast lookup.
