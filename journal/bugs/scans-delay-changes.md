# Scans on a replica delay every change

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of db34dfc.

**How it showed.** Beside eight scans a one-row change took over 100 ms to show on a replica, and beside 200 several seconds.

**Cause.** Go gives each scan 10 ms at a time, and replication waited behind all of them at each step.

**Fix.** Statements and change feeds [take turns](../taking-turns.md) on processors that would otherwise be idle.

**Test.** `TestWhatArrivesFromTheNetworkPassesAllTasks` in `internal/base/turns`, `TestTooManyLongQueriesAreRefusedWhileShortOnesAreAnswered`
in `internal/sql/server`, and `TestAnOverloadedNodeSaysWhoLoadsItAndStaysCurrent` in `test/operations`.

**Cost.** About 4% of the throughput of scans that fill all cores, and 1% of that of point reads. A query that becomes long when 128 for each
core already are gets error 1297.
