# A comment for a later version of MySQL, or for MariaDB, is run, and can delete rows

- **Root:** 6
- **Grade:** 1
- **State:** fixed

**Found by** a test of the leads on transactions, merges and SQL, model-run, at 9cc68fa.

**How it showed.** `/*!99999 DELETE FROM roads */`. Or `DELETE FROM roads WHERE id = 1 /*!99999 OR id = 2 */`, or the
same with `/*M!`. The table is emptied, or row 2 is deleted. The server says that it is 8.0.31. A version of six digits
gives error 1064.

**Cause.** At 9cc68fa: The parser (vitess, go/vt/sqlparser/token.go:844 to 850) runs such a comment without looking at
its version. internal/sql/engine/syntax.go:54 disarms `/*M!` only at the very start of a statement.

**Fix.** Before parsing, a comment for MariaDB or for a version after 9.6.0 becomes a plain one (`versioncomments.go`).

**Test.** `TestACommentForAnotherServerIsSkipped` in `internal/sql/compat/querysyntax_test.go`. Its cases were seen to
fail against the program of 9cc68fa.

**Cost.** None.
