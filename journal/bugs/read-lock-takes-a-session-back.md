# A dump's read lock takes another session back in time

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a model's reading of the cure for [torn dumps](parallel-dump-is-torn.md), before its release.

**How it showed.** While a dump held its lock, another connection of the same user read a new row. It then began a
transaction `WITH CONSISTENT SNAPSHOT`, or a read lock of its own, and the row was gone.

**Cause.** Such a snapshot shares the lock's position. Only a session that had written since was left out.

**Fix.** A session remembers the newest position of which it was shown rows or refs, and heeds no lock before that.
`USE`, `SET`, `SHOW` and `FLUSH` do not count, since a dump's workers send them first.

**Test.** "a session that has read something newer than a read lock does not go back to it", in
`internal/sql/server/testdata/isolation.txt`.

**Cost.** A worker that read a table outside its snapshot, after the lock, got a position of its own, and is now refused. Those of
mydumper 0.10 do not. A new connection of the dump's user could still go back, until
[only the lock's own process shared it](../one-position-for-a-dump.md#from-a-user-to-a-program)
(`TestAReadLockTakesNoOtherProgramBack`).
