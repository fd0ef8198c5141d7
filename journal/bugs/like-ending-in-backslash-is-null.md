# A LIKE pattern that ends in a backslash is NULL for every row, so neither LIKE nor NOT LIKE finds any

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** One of two paths ends in a backslash. Select `WHERE path LIKE '%\\'`, and then `NOT LIKE`. No row
either time, and no error.

**Cause.** At 9cc68fa: go-mysql-server, sql/expression/like.go:322, takes the missing character after the escape for bad
UTF-8, and line 126 turns that into NULL with a warning.

**Fix.** LIKE is evaluated by `like.go`, which compiles the pattern again whenever it or the escape changes, takes an
empty escape for none, and lets a last escape stand for itself.

**Test.** `TestLikeReadsItsPatternAndEscapeForEachRow` in `internal/sql/compat/like_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
