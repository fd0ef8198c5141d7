# A transaction that waited for a lock named with `active_branch()` misses the last holder's work

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of named locks. No release has it.

**How it showed.** Two transactions began with `GET_LOCK(CONCAT('rooms/', active_branch()), 10)`. The one that waited read the position before its
wait, and booked a room again.

**Cause.** Since the fix of [a lock that moved a snapshot](named-lock-moves-snapshot.md), each of our functions but those on locks counted as a read.

**Fix.** `active_branch()` and `relaychain_epoch()`, whose values no write changes, do not count as a transaction's first read.

**Test.** `a lock that is named after the branch or the epoch is taken before any read`, in `internal/sql/server/testdata/replays.txt`.

**Cost.** None.
