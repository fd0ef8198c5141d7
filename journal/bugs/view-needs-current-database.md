# A view cannot be read on a connection that has chosen no database

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of replication, at 9cc68fa.

**How it showed.** `SELECT * FROM atlas.names` gave error 1046.

**Cause.** The engine asks for the current database in order to restore it.

**Fix.** From when the planner has parsed a view until it next opens a database, a session without one has a stand-in,
in which no table can be found (`engine/views.go`). `CREATE VIEW atlas.v` needs no current database either.

**Test.** `TestAViewNeedsNoCurrentDatabase` in `internal/sql/compat/views_test.go`, which fails without the fix.

**Cost.** None.
