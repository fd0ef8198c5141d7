# An indexed integer is not found by a DATE parameter

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** `day = ?` with 2024-01-31 missed the BIGINT 20240131.

**Cause.** The protocol layer turned dates and times into texts. As a number, that text is 2024.

**Fix.** [One rule](../typed-parameters.md) gives each parameter its type. A date or a time becomes just what its typed
literal does.

**Test.** `TestAParameterHasTheTypeOfItsPlace` in `internal/sql/server/parameters_test.go`.

**Cost.** None.
