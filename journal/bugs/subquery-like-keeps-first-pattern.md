# In a subquery, LIKE keeps the first outer row's pattern for all rows, so a DELETE removes rows that it should keep

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of outside test suites beside MySQL, model-run, at 9cc68fa.

**How it showed.** There are four folders, and two of them have tiles. Delete the empty ones: `DELETE FROM folders WHERE
NOT EXISTS (SELECT 1 FROM tiles t WHERE t.path LIKE CONCAT(folders.path, '/%'))`. Or count each folder's tiles with such
a subquery, in a `SELECT`, an `UPDATE` or a `LATERAL` table. All four folders are deleted. The counts are 0, 0, 0, 0.
Every row gets the answer of the first row, with no error.

**Cause.** At 9cc68fa: internal/sql/compat/subqueryparameter.go:83 replaces an outer column by a `parameter`.
go-mysql-server, sql/expression/like.go:50, takes a pattern with no `GetField` in it for a constant, and compiles it
once (line 113).

**Fix.** LIKE is evaluated by `like.go`, which compiles the pattern again whenever it or the escape changes, takes an
empty escape for none, and lets a last escape stand for itself.

**Test.** `TestLikeReadsItsPatternAndEscapeForEachRow` in `internal/sql/compat/like_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
