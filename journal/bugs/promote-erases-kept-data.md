# `promote` makes an empty cluster of a voter that set its data aside, and so erases the only copy

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** The last voter found one bad byte and moved its files to `data/damaged`. It was promoted empty,
became `ready`, and deleted them.

**Cause.** Nothing objected to an empty node, and any `ready` counted as having caught up.

**Fix.** A running voter with no leader does not set its data aside. `promote` refuses a node that is empty or has
`data/damaged`, and names that. Data from before a promotion is never deleted.

**Test.** `TestAVoterThatSetItsDataAsideIsNotPromotedEmpty` in `test/operations`, seen to fail with the fix taken out.
The script that first showed it passes.

**Cost.** None.
