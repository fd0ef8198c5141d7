# A view's own texts take each reader's collation

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of SQL. It is in 9cc68fa too.

**How it showed.** A view with `CASE WHEN paid THEN 'Paid' ELSE 'Open' END = 'open'`, made under `utf8mb4_0900_ai_ci`, gave its
row there and none to a connection with a binary collation. MySQL gives it to all. A reader's `NO_BACKSLASH_ESCAPES` likewise
changes a view's `LIKE`.

**Cause.** Dolt's format keeps a view's text and `sql_mode`, but no collation, and the view is planned in the reader's session.

**Fix.** None, and none was built. Two ways were worked through. To plan every view under one fixed collation would change the
rows of views that are made and read under another, which are right today. To record the collation in the view's row of
`dolt_schemas` would mend only new views, and the same view made on two branches, or here and in Dolt, could then conflict in a
merge. The engine also has no point after a view's planning at which the session could be given its own collation back.

**Test.** `TestAViewKeepsItsMakersCollation` in `internal/sql/compat`, an expected failure.

**Cost.** None.

**Known issue.** A view's own literals take the `collation_connection` of each reader, and not of its maker. If the view compares
or groups texts that come from no column, and that differ only in case or accents, clients can get different rows. Write `COLLATE`
in the view.
