# JSON is compared with a DATE parameter as with a text

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** `DELETE ... WHERE doc->'$.day' > ?` removed a row that MySQL keeps.

**Cause.** The protocol layer turned dates and times into texts.

**Fix.** [One rule](../typed-parameters.md) gives each parameter its type. A date or a time becomes just what its typed
literal does. So the comparison is refused with error 1235.

**Test.** `TestAParameterHasTheTypeOfItsPlace` in `internal/sql/server/parameters_test.go`.

**Cost.** None.
