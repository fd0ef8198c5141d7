# After error 1180 a `latest` read says that the write did not happen, and then it lands; the advised retry doubles it

- **Root:** 5
- **Grade:** 1
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** After error 1180 a `latest` read showed no debit. It landed 4 s later, and the retry doubled it.

**Cause.** A write that is given up stays in the Raft log, where no read barrier sees it until it is committed.

**Fix.** The next read of that session, and each `latest` read on that voter, first settles the write with a fence, or
gets 1297. The error and the manual name that look. See [the design](../settling-a-write-in-doubt.md).

**Test.** `TestALookAfterAnUnknownOutcomeIsFinal` and `TestAWriteThatReachesTheLeaderAfterTheLookDoesNotLand` in
`internal/sql/server/doubts_test.go`. It was seen to fail without the fix. `TestAFenceWaitsForAWriteThatWasGivenUp` in
`internal/primary` tests the fence.

**Cost.** Such a read costs one write, once, and is refused while the group cannot commit. A request to the leader has
two new fields, which an earlier release ignores. A look on another node, or after the voter has restarted, is still not
final.
