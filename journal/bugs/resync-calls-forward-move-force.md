# After a resync, the feed and the log call a forward move `force`

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a test of users, grants, protections and the Dolt connectors, model-run, at 9cc68fa.

**How it showed.** The feed of a resynced replica said that a protected branch had been forced.

**Cause.** A resync does not know how a ref moved, and called each move a force.

**Fix.** Clients are given the kind `jump`.

**Test.** `TestAsOfATimeWithinAResyncIsRefused` in `internal/sql/server/astime_test.go`. It was seen to fail without the
fix.

**Cost.** Consumers meet a new kind, within a resync only.
