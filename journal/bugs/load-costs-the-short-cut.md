# A relay that measures the voters under load does without a short cut for 20 minutes

- **Grade:** 3
- **State:** fixed

**Found by** a model-run study of lag after a quick import.

**How it showed.** A minute after the import, 8 of 18 far relays had no short cut, and each change took 84 ms in place of 44.
In the simulator a partition, a pause or restart of the voters, lost messages and a time without a leader did the same, as did a few brief stalls in a row.

**Cause.** A relay judged each voter by one trial of 4 s, and then closed the link. Under load the voters seemed 179 to 331 ms away, where they
are 40, and that verdict stood for 20 minutes. After an unsound trial, and after a short cut had fallen behind, the pause doubled for as long
as the trouble lasted, and outlasted it.

**Fix.** A relay keeps idle links to the voters, and to two relays that were once quicker, and measures them each second (`protocol/standby.go`).
Any other trial is repeated when the parent's delay has clearly fallen. A pause ended with a trouble that had another cause, which [was not enough](pause-outlasts-its-trouble.md).
[The design](../standbys.md) has the other options, and what is left.

**Test.** `recovery_test.go` in `internal/verify/sim`. These were seen to fail without the fix: 10 of the 22 cases of `TestARelayIsBackOnItsShortCutSoonAfterAnyTrouble`,
2 of the 3 of `TestARelayIsBackOnAShortCutThroughAnotherRelay`, `TestBriefTroublesDoNotAddUp`, `TestAReplicaFindsASecondFeedThatSeemedFarUnderLoad`
and `TestExtraFeedsAreBackSoonAfterOthersHaveCrowdedTheLine`.

**Cost.** A link from each relay to each voter. With 17 relays, the quiet voters handle 348 small messages a second in place of 218.
