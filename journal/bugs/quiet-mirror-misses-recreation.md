# After a restart, the mirror of another cluster's quiet database misses a delete and a re-creation

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7.

**How it showed.** The database had no change for longer than the source's `min_history`. While the mirror restarted, a
branch was deleted and created again. It kept its incarnation in the mirror, which marked a gap, although the source's
feed had both changes.

**Cause.** The cursor does not move while the database is quiet. The feed was pruned past it, and the mirror then read
none of the feed.

**Fix.** It goes on from the oldest event that the feed has, and marks the gap as before.

**Test.** `TestAFeedThatIsPrunedPastTheCursorIsReadFromItsOldestEvent` in `internal/dolt/mirror`. The script that showed
it passes.

**Cost.** None.
