# `Uptime` and `Threads_connected` are 0

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of monitoring tools, at db34dfc.

**How it showed.** `SHOW GLOBAL STATUS` listed about 400 variables, and all but five were always 0. `Ssl_cipher` was
empty under TLS, and `mysqladmin status` failed.

**Cause.** The list was the engine's, whose own server counts connections. Ours does not use that server.

**Fix.** The server counts (`sql/server/status.go`). Each connection has its own counters, which are summed when someone
asks, so the fast path writes to no shared place. A variable that is not counted is left out. Keeping its zero would
spare a tool a missing row, but would chart a false line.

**Test.** `internal/sql/server/status_test.go`.

**Cost.** Four uncontended atomic additions for each statement.
