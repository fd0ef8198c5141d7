# The runbook's steps for removing a user miss a primary that is cut off

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, as a lead, at 34803198.

**How it showed.** One primary of three was cut off, and a user was removed. `wait` succeeded at once, and by the runbook it "names the nodes that the removal has not reached".
A session of that user with its own `@@relaychain_max_staleness` read at that primary for 35 s more. One without it was refused.

**Cause.** `wait` counts relays and replicas, as it promises, and a node that is cut off applies the users that it last had, up to its limit. The runbook claimed more.

**Fix.** The runbook says `wait --whole`, which counts every voter. In the same run it named that primary, and exited with 2.

**Test.** The runbook's own commands are run by the tests of the documents. The program is unchanged.

**Cost.** Those steps do not succeed while a primary is down.

**Weighed.** A plain `wait` could count a silent primary until it is too stale. Every `wait` would then take 35 s after a primary dies.
