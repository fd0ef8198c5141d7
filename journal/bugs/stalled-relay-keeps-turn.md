# A follower's commit waits for its stalled relay, and holds the turn

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** A transaction that had locked rows of another branch kept a writer at the primary waiting for 9.7 s. That now
does not wait.

**Cause.** The check of the other branches asked for the latest position, through the relay.

**Fix.** It uses the view of the turn, since the entry expects those branches anyway: see [one check before a
commit](../one-check-before-a-commit.md).

**Test.** `TestAWriteChecksOtherBranchesWithoutAnotherRead`.

**Cost.** None; it saves a round trip.
