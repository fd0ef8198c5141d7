# A users file that lists nobody, and has a mistake, removes nobody

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of users, grants, protections and the Dolt connectors, model-run, at 9cc68fa.

**How it showed.** An admin still got in after the file was emptied or commented out.

**Cause.** Accounts were dropped only if the file listed at least one, or was not TOML.

**Fix.** Any file that is TOML removes the names that it lacks.

**Test.** `TestAFileThatListsNobodyRemovesEverybody` in `internal/model/access`. An older test asserted the opposite for
an empty file, and passed on 9cc68fa.

**Cost.** None.
