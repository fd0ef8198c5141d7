# After a replica's promotion, followers tell a consumer to wait for a log that nobody has

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of promotions, before any release had it.

**How it showed.** With the only relay lost, a new one answered an early position with 503, while the promoted node said
410.

**Cause.** Since [a promotion keeps the floor](promoted-replica-prunes-relays.md), the log can begin above it. Only a
primary knew when it had sought the rest in vain.

**Fix.** A follower counts as gone what no node above it has, in the feed and for old commits.

**Test.** `TestFollowersSayThatALogWhichWasLostWithTheRelaysIsGone` in `test/operations`.

**Cost.** None.
