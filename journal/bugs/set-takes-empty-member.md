# A `SET` takes an empty member that it lacks

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** `',a'` and `'a,,b'` were stored as `a` and `a,b`, where MySQL gives error 1265.

**Cause.** The engine skips empty members.

**Fix.** A text with one is refused, or under `IGNORE` stored with a warning.

**Test.** `TestASetTakesNoEmptyMemberThatItLacks` in `internal/sql/compat`.
