# A full relay stays incomplete for up to a minute after it has room again

- **Grade:** 3
- **State:** fixed

**Found by** one failure of the script for [a relay that never recovered](full-relay-never-recovers.md), on busy cores, after that fix.

**How it showed.** 40 s after the primary had given a deleted branch's space back, the relay had room and was not whole. Twelve more runs
passed, so that this cause was behind that failure is inferred. The test below shows the delay every time.

**Cause.** Tries that do not fit are spaced by pauses of up to a minute. A delete ended a replica's pause. A relay needs the data until the
floor passes the delete, and nothing woke it then.

**Fix.** The pause ends when the floor passes the latest delete or force.

**Test.** `TestAFullRelayTriesAgainOnceItNeedsLess` in `internal/replication/follower`.

**Cost.** One more try at that moment. Where deletes never stop, the floor does not reach the latest, and the pauses apply as before.

**Weighed, or tried and failed.** Shorter pauses would have a relay that stays full download up to twelve times as much.
