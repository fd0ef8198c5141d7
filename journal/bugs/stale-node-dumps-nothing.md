# A dump at a stale node is empty, and ends with success

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of primaries and backups. 49fb151c has it too.

**How it showed.** A replica was cut off for longer than `max_staleness`. `mysqldump` and `mariadb-dump` without `--single-transaction` wrote no table, and exited with 0.

**Cause.** The node refused `SHOW TABLES`, and both tools take that for a database without tables.

**Fix.** When such a tool chooses a database, the node tries that listing, and gives its error there. If the tool's own listing fails all the same, so do
all its later statements (`server/dumptools.go`). They do so too after any read that was refused as stale: a second test found that
Debian's tool lists with `SHOW TABLES LIKE '%'`, which the first fix missed.

**Test.** `TestADumpToolThatCannotListTheTablesFailsWhereItLooks` in `internal/sql/server`, seen to fail, and both real tools.

**Cost.** One more listing for each database of a dump. With `--skip-lock-tables` and no transaction, a tool may send nothing after its listing, and so miss a node that
goes stale between those two commands.
