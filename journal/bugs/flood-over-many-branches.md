# A flood over many branches delays all other changes

- **Grade:** 3
- **State:** open

**Found by** the simulator, in unreleased work, and listed as a known issue at 49fb151c.

**How it showed.** A bot wrote small commits at twice a link's rate, over 1,000 branches. Replicas behind that link lagged by 6 s, where one
branch costs under 1 s.

**Cause.** Bundles are taken out of the log's way only for a branch that is busy by itself.

**Fix.** None yet. The unreleased work had one, whose test still failed by chance with a lag of 5.45 s, so it was not brought over.

**Test.** The expected failure `TestAFloodOverManyBranchesDelaysNoOtherBranch`.
