# SET GLOBAL character_set_results garbles ENUM and SET values in that node's row feed

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a test of the Dolt connector and the change feed, model-run, at 9cc68fa.

**How it showed.** One node's row feed gave replacement characters for the members of an `ENUM`.

**Cause.** The feed's session took the node's global result character set.

**Fix.** It always uses `utf8mb4`.

**Test.** `TestTheGlobalCharacterSetDoesNotChangeTheFeed` in `internal/sql/rowfeed`. It was seen to fail without the
fix.

**Cost.** None.
