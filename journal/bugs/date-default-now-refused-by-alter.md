# `ALTER TABLE` refuses a `DATE` that defaults to the clock

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run try of the fixes to merges. It was in no release.

**How it showed.** `ADD x DATE DEFAULT (now())`, as Django and Alembic send it, got error 1067. `CREATE TABLE`, MySQL and 10173b19 take it.

**Cause.** The [check of a changed definition](../merged-definitions.md) sees a default without its brackets, and took this one for the bare `DEFAULT CURRENT_TIMESTAMP`. Its random test lets any statement be refused, so it could not notice.

Behind it lay an older bug: the engine prints such a default without its brackets, so in 10173b19 the table's dump did not load, and its next `ALTER` was refused. Letting the default pass made the random test show that at once.

**Fix.** The stored text stays Dolt's. It gets its brackets back wherever it is declared to the engine, shown or judged.

**Test.** `TestAnyTypeMayDefaultToTheClockInBrackets` in `internal/sql/compat`. One case of the engine's own suite expected the definition that does not load, and now expects the brackets.
