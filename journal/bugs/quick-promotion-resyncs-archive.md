# After a quick promotion, an archive is resynced within its hold

- **Grade:** 2
- **State:** fixed, and never released

**Found by** an independent, model-run test of [the fix that brought it](promotion-waits-for-whole-log.md).

**How it showed.** A new replica was promoted after 3 s, since a relay behind a slow line had the log. An archive that had been away for a moment could reach only
the new primary, and was resynced 15 s later, just before that had the log. `relaychain_log` then gave one `resync` for that stretch. No commit was lost.

**Cause.** A voter calls its old log lost once no voter has more, although it goes on to copy it from the relays. Followers waited 15 s, unless a step of 2 MiB came.

**Fix.** The route says that the voter is seeking history, and a relay takes no snapshot meanwhile. A replica has no history to lose, and does not wait.

**Test.** `TestANodeResyncsOnceNoVoterCanGetTheLogThatItNeeds` in `internal/replication/protocol`, seen to fail without the fix.

**Cost.** Such a relay is stale until the voter has copied what it can, unless it can follow a relay that has the log. If the relay with the log is down for more than
15 s, the other is still resynced.
