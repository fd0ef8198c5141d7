# A view's own texts take each reader's collation

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL. It is in 9cc68fa too.

**How it showed.** A view with `CASE WHEN paid THEN 'Paid' ELSE 'Open' END = 'open'`, made under `utf8mb4_0900_ai_ci`, gave its
row there and none to a connection with a binary collation. MySQL gives it to all. A reader's `NO_BACKSLASH_ESCAPES` likewise
changes a view's `LIKE`.

**Cause.** Dolt's format keeps a view's text and `sql_mode`, but no collation, and the view is planned in the reader's session.

**Fix.** A new view's row in `dolt_schemas` records the connection's collation in `extra`, which Dolt passes over. It does so only if
a literal decides something in the view, so that other views stay byte for byte as Dolt writes them, and merge. To find that out,
[the pass](../one-rule-of-collations.md) runs under two collations for the literals, and watches whether any other changes. A view
without a record has its database's collation. The pass gives it to the view's literals, so the session is never changed.
`SHOW CREATE VIEW` names it, so a dump keeps it.

One fixed collation for all views was ruled out, since it would change views that were right. The first try gave the maker's
collation to the texts of functions too, such as `DAYNAME`; MySQL 9.6 gives those the reader's.

A reader's `NO_BACKSLASH_ESCAPES` is not part of this; a `LIKE` in a view must then say `ESCAPE`.

**Test.** `viewcollation_test.go` in `internal/sql/compat`.

**Cost.** One more lookup in `dolt_schemas` for each view that a statement reads. An older view in a database of the default
collation now heeds case in its literals for all readers. A view whose literals decide conflicts in a merge if two branches made
it under different collations.
