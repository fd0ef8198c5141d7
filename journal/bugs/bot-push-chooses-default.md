# A bot's push creates a database, and its branch stays the default

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of users, grants, protections and the Dolt connectors, model-run, at 9cc68fa.

**How it showed.** With a grant on `bots/*` alone, the bot pushed first, and the bare name gave its rows for good.

**Cause.** A push that creates a database needed rights only on its refs.

**Fix.** It needs `read-write` on the whole database, unless it creates `main`, as `CREATE DATABASE` does.

**Test.** `TestAPushOfSomeRefsCreatesNoDatabase` in `internal/dolt/remote`. It was seen to fail without the fix.

**Cost.** None.
