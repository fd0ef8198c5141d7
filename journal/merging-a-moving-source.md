# Merging a source that moves

**The problem.** A merge's entry expected its source to stand still, and a busy source moves every 20 to 30 ms. The loser
ran again with the turn of its source, and then of its branch, so [throughput fell as load rose](one-merge-at-a-time.md).

## Two designs

| Design | Promise | Commit |
|---|---|---|
| After a loss, take the source's turn and merge only what it has gained | kept: the source as of the merge's entry | a5c07b80 |
| **Take the source as it was read** | all that was confirmed on the source before the merge began | 35eec74d |

Three voters, a relay and a replica shared an idle machine of 32 cores, on loopback. Cells have the median and the p99 in ms of
three alternating runs of 6 s, at 350 changesets a second.

| | Median | p99 |
|---|---|---|
| Before (2627085c) | 1,861; 43; 131 | 3,723; 347; 1,205 |
| Only the gain | 332; 258; 327 | 2,447; 1,745; 2,007 |
| **As read** | 35; 33; 29 | 549; 216; 207 |

Merging the gain makes the second try cheap, but the second try is not the cost. To keep the promise, the source must stand
still while the merge waits in the branch's queue and through a round, so the branch's backlog spreads to every source.

## What a merge still demands

A source that was reset or amended has taken its commits back, and a merge that lands afterwards must not bring them. Checking
that in the turn leaves a round in which a reset can slip by. So the check is made where the entry is.

| Way | Verdict |
|---|---|
| Read the log since the merge began, for a forced move | Voters prune and copy their logs at different times, so they could disagree |
| Keep the position of the last forced move of any ref | New state to agree on, and one branch that is often reset would fail all merges |
| A guard names a commit that the ref must reach, and each voter looks for it | Built first, since all that a ref reaches is on every voter. I forgot that [a promotion applies a log without its commits](bugs/promotion-revives-refused-merge.md) |
| **The write's own voter looks for it, and the group keeps the last 32 refs that were forced** | Built. The verdict follows from the log alone, and a branch that is often reset takes one place |

The voter reads at most 512 commits for it. So the writer, in its turn, proves by the list of ancestors that the source's newest head
reaches what it read, and names that head. The guard also keeps the merged commit a source of the patch: whoever has the ref has it.

## The stall of whole seconds

Merges of one pair of busy branches through three voters stalled for 2 to 6 s. A merge that had lost to its source kept that turn while it
waited in its branch's queue. Another, on its last try, took both turns in the order of their names. Each then had what the other waited
for, until a timer let go after a second. The timer is gone: a merge that holds any turn takes the others in order, and stays out of the queue.

In the workload of `TestMergesThroughAllVotersHaveAllThatWasConfirmed`, 21 of 120 merges took 1.0 to 3.0 s, each within 135 ms of a whole second.
Afterwards the slowest of 360 took 57 ms. Their median rose from 10 to 24 ms.

## What it costs

- Two branches can now merge each other at the same moment, which leaves the next merge two bases to join. One voter's gate takes both
  directions in turn, so that needs two voters.
- A client can see a write on the source, and then see a merge land without it.
