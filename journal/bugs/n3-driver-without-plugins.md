# A driver with no pluggable authentication gets a packet that crashes it

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** npm's `mysql` 2.18 ended the application at login.

**Cause.** The node asked for the full exchange of `caching_sha2_password`, which such a client cannot parse.

**Fix.** It gets error 1251, as from MySQL.

**Test.** `TestAClientWithoutPluginsIsToldToUpgrade` in `internal/sql/server`. It was seen to fail without the fix.

**Cost.** None.
