# In a latin1 database, `LOAD DATA` cannot compare a field with a variable

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it shows.** In a session with `utf8mb4_general_ci`, `SET v = NULLIF(@v, @none)` gets error 1267, where MySQL loads the file. A literal in place of `@none` works.

**Cause.** A file that names no character set is read as UTF-8, so `LoadedType` gives the field `utf8mb4_0900_ai_ci`. That ties with the variable's collation. In MySQL the
field is latin1, and yields to any of utf8mb4.

**Fix.** None was tried. The session's collation for the field would only move the tie, to columns of another collation. The field needs a coercibility between a
variable's and a literal's.

**Test.** `TestAFieldLoadedInALatin1DatabaseIsComparedWithAVariable` in `internal/sql/server` has the expected failure.
