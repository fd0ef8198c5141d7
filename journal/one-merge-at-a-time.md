# One merge at a time for each source and branch

**The problem.** Above about 200 changesets a second, lag fell off a cliff: throughput went *down* as load rose. A model-run study traced it with counters.
In one run at 350 a second, 193 merges took 432 tries. 123 tries lost to a writer of their source, and 116 to their target. 92 merges finally had nothing to do.
A loser runs again while it holds the trunk's turn, which was taken for 18.5 of 19.7 s. Waiting lets both sides drift, so the merges grow.

Part of that waste is merges of one source racing each other. Each works out nearly the same, and only one can land.

## The choices

That study tried these on one voter with 8 cores, which was offered 500 changesets a second.

| Way | Done a second | Verdict |
|---|---|---|
| As it was | 214, 188 | |
| One merge at a time for each *target* | | Merges of different sources need not race, and they waited 2 s. The p99 was 4,033 ms at 350 |
| **One at a time for each source and target; those that waited read anew** | 355, 324 | Built. No answer changes |
| Merge the source's commit as it was read, though the source has moved | 316, 362 | It changes a promise. [Built later](merging-a-moving-source.md) |
| The last two together | 420, 394 | |

The gate is a second set of [the branches' queues](one-queue-for-a-branch.md), keyed by the pair, so it has no logic of its own for fairness or for giving up.
It is one voter's: merges at different voters race as before. Three details keep it safe:

- A merge that has waited is still held to the incarnation of the branch that it first saw. That may have been in an early view, so it confirms that first.
- A transaction that holds a turn does not wait, since the merge ahead may need that turn.
- Waiting does not count as a lost try, or the merge would take the branch's turn sooner.

## What it gained

Three voters, a relay and a replica shared an idle machine of 32 cores, on loopback. Cells have the p99 in ms of three runs of 8 s, which alternated. The start was `1fcb1426`.

| Changesets a second | Before | After |
|--:|---|---|
| 150 | 82, 60, 51 | 62, 67, 63 |
| 250 | 236; 1,051; 107 | 112, 121, 110 |
| 350 | 12,886; 7,815; 5,222 | 5,001; 2,673; 3,027 |

**The cliff was lower, and still there.** A merge still [lost whenever its source moved](merging-a-moving-source.md), which a busy one does every 20 to 30 ms.

```sh
relaychain-check bench --system relaychain --scenario changesets --branches 10 --features 300000 --changes 0/s --queries 0 \
  --relays 1 --replicas 1 --warmup 2s --commits 350/s --duration 8s
```

The tests are in `internal/sql/vcs/mergegate_test.go`.
