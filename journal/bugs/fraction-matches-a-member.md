# A fraction matches a member in CASE and NULLIF

- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL 9.6.

**How it showed.** With an `ENUM` at its second member and a `DOUBLE` of 2.1, `CASE e WHEN d` matches, though `e = d` is false.

**Cause.** The engine converts the number to the member's type.

**Fix.** A statement compares the member's number (`typing/memberfractions.go`). A stored definition keeps Dolt's meaning, by which its
values and keys were computed, and a new one is refused and told to use `=`.

**Test.** `memberfractions_test.go` in `internal/sql/compat`.

**Cost.** The dump of a table with such a definition needs that change.
