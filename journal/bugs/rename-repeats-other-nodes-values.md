# A renamed table generates values again that another node has given

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test: seeded inserts, rollbacks, renames and drops at two voters and two followers.

**How it showed.** One node generated 11 to 19, and rolled them back. The table was renamed through another, and then generated 11 to 17 again.
It needs no follower. Values that were on some branch were passed over.

**Cause.** A rename stores the old name's next value in the table. A voter that had values left gave the next of its own, though others had reserved
later ranges. If the counter was lost, it did not look at the ceiling.

**Fix.** A voter goes by its own range only if that is the last to have been reserved. Otherwise it takes the counter, or else the ceiling.
For a follower it first reads the latest position, as it does for a draw.

**Test.** `TestARenamedTableGoesOnAboveTheValuesOfOtherNodes` in `internal/sql/server`, also through a follower. Seen to fail without the fix.

**Cost.** A gap at a rename, where several nodes insert. One client on one primary still gets none.
