# `promote --dir` takes a node that has moved for dead, and loses its confirmed writes

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** reasoning in a model-run test of the operator's tools, and then shown with real processes at adbe729a.

**How it showed.** A primary ran at another address than its file in `--dir` had, and it alone had a confirmed row. A primary
that lacked the row was promoted with no `--force`.

**Cause.** A node counted as down if the one address that the operator had was silent.

**Fix.** The candidate, and each voter that is asked, shakes hands with every peer address that it knows: those of its file and of
its group. A stopped candidate also tries those that the surviving followers list. A node that is found there, and did not answer the
survey, may have more, so the plan objects until it is named with `--survivor`. A follower that was silent at another address than
the roster has counts as not asked. A primary's backup looks for nobody, since it may be tried out beside the living cluster.
A node that has moved to an address which no survivor knows still looks dead, and the plan lists it as silent.

**Test.** `TestPromoteFindsANodeThatRunsElsewhereThanItsFileInTheDirectorySays` in `test/operations`, seen to fail without the
fix, and `TestAFollowerThatHasMovedDoesNotCountAsAskedAtItsOldAddress` in `internal/cli/operate`.

**Cost.** A plan takes up to 3 s longer for each round of questions while a lost machine drops packets. A running primary or
upstream that is left out of `--survivor` now needs `--force`.
