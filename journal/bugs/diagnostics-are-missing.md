# `@@last_insert_id` is always 0, and `@@warning_count` is unknown

- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6, at 49fb151c.

**How it showed.** `@@identity`, `@@error_count`, `SHOW ERRORS` and `SHOW COUNT(*) WARNINGS` were refused too. `SHOW WARNINGS` did not list
an error, and listed older warnings after a `SET`.

**Cause.** The engine lacks them, or ties them to nothing.

**Fix.** The session answers them (`engine/diagnostics.go`). Each statement but those that show warnings forgets the earlier ones.

**Test.** `TestASessionTellsOfItsLastStatement` in `internal/sql/compat`.

**Cost.** None.
