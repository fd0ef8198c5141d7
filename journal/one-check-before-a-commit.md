# One check before a commit

## The problem

A commit has seven ways to land, and independent, model-run tests found a write skew in five places. In each, being right rested on
something that is only there for speed: [a queue's list](bugs/killed-commit-hides-rival.md), [a head's hash](bugs/reset-hides-rival-from-lock.md),
[a turn](bugs/handover-lands-stale-read.md), or [a check at the statement's start](bugs/reset-passes-table-lock.md). The log compared only the heads
of one database, so it could not catch what a way forgot.

## The design

A write is checked on one view. Its proposal then says what that check rests on (`sql/vcs/expect.go`):

- the state of the refs that it updates, and a watch on each other ref that it depends on, in any database;
- `CheckedAt`, the view's position.

Each voter refuses it if a state differs, or if one of those refs has been forced since. Only a forced move takes a ref back to a commit, and a
ref that is made again has a new incarnation. So a ref that passes has made no move that the check has not seen. A queued commit expects the one
before it, and has checked the chain that leads there from its view's head.

If the log was pruned under a transaction, the branch's commits stand in for it, and `CheckedAt` stays where the log ended. If the branch was
forced since, nobody can say what the lost commits did, and the transaction clashes.

## Options for "by position"

Only the last was built.

| Option | Why not |
|---|---|
| The position of its last move in each ref | It changes the stored refs, the digest and every entry, for all nodes |
| Each voter reads its log since the check | Voters prune and copy their logs at different times, so they could disagree |
| A fixed table of positions, by a hash of the ref | With 120 busy bots in 1,024 slots, one ref in nine shares a slot with one for good |
| The list of the last 32 forced refs, which merges had | [Amends elsewhere](bugs/amends-elsewhere-starve-merges.md) overflow it within a round trip, and would then starve every transaction |
| **That list with room for 1,024** | Refs beyond the last 32 go after 32,768 positions, so a quiet cluster saves a short list |

The list decides outcomes, and a Raft log outlasts an upgrade. Two voters may have applied the same old command under different releases, and so
have different lists. So the list keeps its old rules until the first fence of this release, which empties it at the same entry on all voters.
A write that was checked before that is tried again.

## What it leaves out

- A ref that is made and deleted again, or one that matches a watched pattern and is moved and reset, wholly between the check and the entry. The
  group would have to keep names, and save them at each delete. Both changes then lie within the `COMMIT`, which can count as coming first.
- A transaction that only locks makes no entry. So it [clashes at any gap in the log](bugs/lock-misses-pruned-reset.md), even if nothing was reset.

## Wrong guesses

- The first test of a reset under two queued commits expected the first to win. Once the group refused what was checked before the reset, either
  could, and the test failed in one run of 20. It now demands exactly one winner.
- An older test demanded that a transaction outlast a commit that was reset, pruned and collected, since that had changed another row. No node can
  know that, and it passed as well when the row was the transaction's own. It now expects 1213.

## The test

`TestHistoriesThroughEveryWayToLandAreSerial` has nine writers on two voters and a follower. Each reads a cell of any branch, by a subquery, a lock
or under `SERIALIZABLE`, and stores what it saw. The lead changes, turns and answers are dropped, branches are reset and a promotion passes. The log
is then run on a plain map. Its choices are seeded, but its order is the scheduler's, and its group is the one in memory.

Three bugs were planted, and each run on nine histories. Without the watch on another database 5 failed, and without `CheckedAt` 7. Without the
chain's check none did, so only `TestACommitThatWasGivenUpHidesNoRival` holds that. At first no history caught the missing `CheckedAt` either: a
change and its reset almost never fell between a check and its entry, until a meddler put them there. The first version also hung in one run of three,
as its leader kept turns past its term, which a real one does not.

## Cost

A write in the Raft log is a few bytes longer. `BenchmarkRivals`, with 32 writers on three cores of a busy machine, ran alternately before and after,
in µs for one transaction. Other changes of the same hour are in the second program too.

| One row | Before | After |
|---|---|---|
| In autocommit | 252, 236, 249 | 228, 206, 305 |
| Between `BEGIN` and `COMMIT` | 327, 308, 310 | 331, 259, 363 |
| First read `FOR UPDATE` | 398, 392, 557 | 366, 373, 504 |

A commit that is under way while its branch is reset or amended is sent again. A transaction that outlasts the log clashes with any such move.
