# A recursive table loses rows if the statement reads it again in a subquery or a join

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a test of generated SQL against MySQL, model-run, at 9cc68fa.

**How it showed.** Walk a tree of four folders with `WITH RECURSIVE tree AS (...)`. Ask for its leaves: `SELECT a.id
FROM tree a WHERE NOT EXISTS (SELECT 1 FROM tree b WHERE b.parent = a.id)`. Only leaf 4. A subquery that counts each
folder's children loses folder 3 too, and `INSERT ... SELECT` stores the short list. With a second recursive table of
the same text, all are right.

**Cause.** At 9cc68fa: go-mysql-server: all readers of one recursive table share one working table
(sql/planbuilder/cte.go:184). The inner reader overwrites it and empties it (sql/rowexec/rel_iters.go:647 and :664)
while the outer one is still reading it.

**Fix.** Each reader of a recursive table has a working table of its own (`recursivetypes.go`).

**Test.** `TestARecursiveTableMayBeReadTwice` in `internal/sql/compat/setoptypes_test.go`. Its cases were seen to fail
against the program of 9cc68fa.

**Cost.** None.
