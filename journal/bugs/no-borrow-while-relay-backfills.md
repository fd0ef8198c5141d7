# A replica refuses all reads while its relay fills in the log, beside a relay that it could borrow

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** model-run reading of the code behind a suspicion, and then a script, at 66ac8b7.

**How it showed.** After 60 s the replica was still at its old position. With its relay down it served within a second.

**Cause.** An upstream that lacked the log that the node needed counted as sound, so nothing else was dialled.

**Fix.** It does not count as sound.

**Test.** `TestANodeBorrowsWhileItsUpstreamLacksTheLogThatItNeeds` in `internal/replication/protocol/stuck_test.go`,
seen to fail without the fix.

**Cost.** None.
