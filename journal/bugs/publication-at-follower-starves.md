# A publication at a follower never ends while its source is busy

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** `relaychain_publish` or `dolt_reset` from a busy branch onto a contested one ended only when the writers
stopped. It now takes 0.2 s.

**Cause.** The follower held the source's turn. To take the target's, the voter first gave that up.

**Fix.** After a loss a change holds the turns of the refs that it moves too (`sql/vcs/change.go`).

**Test.** `TestAFollowersChangeHoldsItsSourceAndItsTargetAfterALoss`.

**Cost.** None.
