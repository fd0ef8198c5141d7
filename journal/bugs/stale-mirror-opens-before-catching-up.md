# After a collection at Dolt, a stale mirror is served before it has caught up

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7.

**How it showed.** The link to Dolt was cut, and Dolt collected, took 60 commits and deleted a branch. Once the link was
back, the mark was lifted and the deleted branch was read for 64 s. The status said that the mirror was equal as of now.

**Cause.** After a collection the mirror compares states at the first root of the new journal, to keep the gap short.
Only a replay could count as behind, so that round counted as current.

**Fix.** A comparison at a root after which the journal goes on is behind too. That also keeps `mirror --follow` going
until the end.

**Test.** `TestAStaleMirrorStaysSoUntilItHasReplayedTheJournalThatACollectionBegan` in `internal/dolt/mirror`. The
script that showed it passes.

**Cost.** None.
