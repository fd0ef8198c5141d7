# A small number beside a BOOLEAN is described as one

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of drivers and SQL beside MySQL 9.6, at 49fb151c.

**How it showed.** JDBC's `getObject` gave true for the -1 of `COALESCE(paid, -1)`.

**Cause.** To the engine TINYINT(1) equals TINYINT, so a choice or a `UNION` kept the first of them.

**Fix.** They count as two types, whose common type is BIGINT. A choice among nothing but booleans stays one.

**Test.** `TestANumberBesideABooleanIsNotDescribedAsOne` in `internal/sql/server/descriptions_test.go`.

**Cost.** None.
