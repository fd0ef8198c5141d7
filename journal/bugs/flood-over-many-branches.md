# A flood over many branches delays all other changes

- **Grade:** 3
- **State:** fixed

**Found by** the simulator, in unreleased work, and listed as a known issue at 49fb151c.

**How it showed.** A bot wrote small commits at twice a link's rate, over 1,000 branches. Replicas behind that link lagged by 6 s, where one
branch costs under 1 s.

**Cause.** Small bundles were taken out of the log's way only for a branch that was busy by itself.

**Fix.** Every bundle counts in a window, and is detached beyond it. Those of up to 2 KiB have their own, so a one-row change stays whole. The
bundles of over four refs make one shipment. A follower that subscribes again on a full line says so, and its entries go first from the start.

**Test.** `TestAFloodOverManyBranchesDelaysNoOtherBranch`, `TestAFloodOfTinyCommitsOverManyBranchesDelaysNoEntry` and
`TestEntriesStillGoFirstWhenARelayBehindAFullLinkSubscribesAgain` in the simulator. Without the fix the lags were 6, 2.8 and 8.2 s.

**Cost.** While such a flood outruns a link, other commits of its size are read through too. A node that keeps some refs takes the whole of a mixed shipment.

**Tried and failed.** Unreleased work guessed from the last window whether a flood was of many refs. Its test failed by chance, with a lag of 5.45 s.
