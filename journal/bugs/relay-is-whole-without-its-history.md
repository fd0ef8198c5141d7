# A new relay counts as whole before it has the history

- **Grade:** 1
- **State:** fixed

**Found by** two independent, model-run tests of random promotions, as a lead, at 99fde85b and a17fefde.

**How it showed.** After a replica's promotion, a relay was wiped and refilled through a narrow link. `wait --whole` passed. The other relay and
the primary were then lost, and the relay was promoted without a word. A deleted branch's commit was gone. While another relay survived, the promoted
one got the commit back, so the promotion itself erased nothing.

**Cause.** A store is whole without the log before its snapshot, and without the commits that a promotion gave up. A relay fetches both afterwards, and
its status did not say so. Nor did the plan, although a surviving voter is emptied and never asked for them.

**Fix.** Relays and voters report `fills_history` until they have all that the others can give. `wait --whole` waits for that, and `status` shows it.
The plan says if a relay lacks history. If a whole voter survives too, `promote` refuses without `--force`.

**Test.** `TestWaitingForWholeNodesIncludesTheCommitsThatARelayHasYetToReclaim` in `test/faults`, seen to fail without the fix, and
`TestARelayThatLacksHistoryIsNotPromotedOverAVoterThatHasIt` in `internal/cli/operate`.

**Cost.** `wait --whole` takes as long as that copy. The refusal also comes if an earlier promotion lost the commits for good, until the floor has passed it.
