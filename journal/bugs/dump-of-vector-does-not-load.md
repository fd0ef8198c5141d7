# A dump stops at the first VECTOR

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** Error 1105 during the load.

**Cause.** The engine holds `_binary '...'` as a Go string, which its vector type refuses.

**Fix.** A write turns it into bytes.

**Test.** `TestEveryKindOfValueOutlastsItsDump` in `internal/sql/server/dumpedtables_test.go`.

**Cost.** None.
