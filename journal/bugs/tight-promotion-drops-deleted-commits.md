# The promotion of a node with little room drops the newest deleted commits without a word

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run reading, at 62e3f35c, and then a test.

**How it showed.** A branch came and went while the relay was down. A replica with a disk over half full was promoted without an objection, and gave up
commits that another replica still had. `undo` could not bring the branch back.

**Cause.** `FetchOld` returned the lack of room as a success, as [an earlier fix](sound-replicas-promotion-fetches-deleted.md) meant it to.

**Fix.** A fetch that does without a commit returns `Omitted`. The plan counts those that the store still lacks at its end, and `promote` refuses without
`--force`. It decides on the plan, so the epoch has not begun, and the next run tries again.

**Test.** `TestAPromotionGivesUpNoCommitForLackOfRoomUnlessItIsForced` in `test/faults`, on a real small disk, and `TestAPlanCountsTheCommitsThatASurvivorMayHave` in
`internal/primary/promotion`.

**Cost.** A node without room does not ask, so it also objects for a commit that nobody has, or that a relay keeps. The count leaves out commits that build on an omitted one.
