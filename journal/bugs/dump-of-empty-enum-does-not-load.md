# A dump stops at the '' that INSERT IGNORE has stored in an ENUM

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** Error 1265 during the load.

**Cause.** `''` was refused without strict mode too.

**Fix.** Without strict mode, in which dumps load, it is stored with a warning, as in MySQL.

**Test.** `TestEveryKindOfValueOutlastsItsDump` in `internal/sql/server/dumpedtables_test.go`.

**Cost.** None.
