# Common statements get a bare syntax error, or a false reason

- **Root:** 6
- **Grade:** 3
- **State:** fixed; `:=` is refused clearly

**Found by** an independent, model-run comparison of everyday statements with MySQL, and by a second one during the fix, which also put
each keyword that MySQL does not reserve in 36 places.

**How it showed.** Error 1064 for `ALTER TABLE t DEFAULT CHARSET=utf8mb4`, `CREATE INDEX ... ALGORITHM=INPLACE`, a column's
`REFERENCES ... ON DELETE CASCADE`, `MEMBER OF`, `DO`, `ALTER VIEW`, most index hints, `FROM comments comment`, a name such as `año`, and
more. A foreign key's parent was sought in the current database. `RENAME COLUMN n TO N` got 1060, a counter whose key was spelt in another
case 1075, an upsert from its own table 1052, and a document as a condition 1105. Three gave no error: `ALTER DATABASE ... CHARSET` set the
default collation, `ALTER TABLE ... COLLATE x, CHARACTER SET y` lost the collation, and `TEXT(100)` made a `TINYTEXT`.

**Cause.** The parser's grammar lacks these forms, and the engine compares some names by their exact spelling.

**Fix.** A statement that does not parse is restated token by token, so no string, comment or quoted name changes (in `internal/sql/compat`:
`synonyms.go`, `tablesyntax.go`, `tableoptions.go`, `indexhints.go`, `memberof.go`, `dostatement.go`, `alterview.go`, `existsoperand.go`). A
keyword is quoted only where the parser has stopped at it (`barenames.go`). If the parser still stops at a construct that MySQL has,
`lackedsyntax.go` names it in error 1235, and `docs/reference/sql.md` lists it. The rest are in `parentdatabase.go`, `namecase.go`,
`namesakes.go`, `wholeconditions.go` and `textsize.go`.

`@n := @n + 1` was not attempted. Its value depends on the order in which rows and expressions are evaluated, which MySQL leaves
undefined and the planner here chooses otherwise, so running it could turn an error into other numbers than MySQL's.

An assignment inside an expression, as in `SELECT @n := @n + 1`, gets error 1235. Use `SET`, `SELECT ... INTO`, or a window
function such as `ROW_NUMBER()`.

**Test.** `internal/sql/compat/everydaysyntax_test.go` and `namecase_test.go`, as text and prepared, and checked against MySQL 9.6.

**Cost.** Such a statement is parsed more than once. A view [is stored in the restated spelling](restated-spellings-leak.md).
`TEXT(n)` can be a larger kind than Dolt makes of it, so three cases of the engine's suite are skipped for ones with MySQL's
answers. Some rare forms still get 1064.
