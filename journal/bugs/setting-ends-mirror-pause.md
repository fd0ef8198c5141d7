# The `mirrors` setting ends a mirror's pause

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of users, grants, protections and the Dolt connectors, at 9cc68fa.

**How it showed.** A new login in the setting, or a refused `--follow` on a primary that does not lead, brought a deleted branch
back.

**Cause.** The setting recorded a running mirror unless the URL was the very same, and the command replaced the pause for its
duration.

**Fix.** The setting changes only the source of a record that lasts. A command leaves that record alone until it has succeeded.

**Test.** `TestOnlyACommandThatSucceedsEndsAPause` in `internal/dolt/mirror/restores_test.go`. Seen to fail without the fix.

**Cost.** None.
