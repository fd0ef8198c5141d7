# A relay that has stopped at a fork goes on handing out the abandoned entries

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** A replica that had been cut off took an abandoned entry from it, and had to be emptied too.

**Cause.** A follower took entries from any upstream without a route.

**Fix.** An upstream that has no route and names a fork above it is not used.

**Test.** `TestARelayThatHasStoppedAtAForkHandsOutNothing` in `internal/verify/sim`, seen to fail with the fix taken
out. The script that first showed it passes.

**Cost.** None.
