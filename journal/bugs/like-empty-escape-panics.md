# `LIKE ... ESCAPE ''` gives error 1815 and rolls back the open transaction

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** In a transaction that has inserted two rows, run `SELECT id FROM t WHERE v LIKE 'Fern%' ESCAPE ''`.
Error 1815, "index out of range [0] with length 0", and both rows are gone. Every LIKE with an empty escape fails so.
Hibernate is said to add this clause on MySQL 8.0.24 and later (not run here).

**Cause.** At 9cc68fa: go-mysql-server: sql/expression/like.go:185 takes the first character of the escape. Proved by
the stack in the node's log. internal/sql/compat/likeprefix.go:73 leaves the clause as it is.

**Fix.** LIKE is evaluated by `like.go`, which compiles the pattern again whenever it or the escape changes, takes an
empty escape for none, and lets a last escape stand for itself.

**Test.** `TestLikeReadsItsPatternAndEscapeForEachRow` in `internal/sql/compat/like_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
