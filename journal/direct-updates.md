# Updating one row without the planner

This path was [later removed](one-queue-for-a-branch.md#the-direct-update). [Recipes](recipes-for-writes.md) now do its job.

**Problem.** A change's commit is the one serial part of its lag: about 2.5 ms of 4 to 6. By `perf`, a one-row `UPDATE` took 1.16 ms of the leader's
CPU, all of it cold: 0.14 to parse, 0.44 to bind, plan and run, 0.12 to write the tree and 0.37 to submit.

**Choice.** The [direct path](direct-lookups.md) also takes `UPDATE t SET column = literal, ... WHERE <the whole primary key>`. It finds the row as a lookup does, and
hands it to the same editor that the engine uses, so indexes, unique keys and the commit are not written twice. It succeeds in one way only,
with one row changed. No row, no change, a refused value, a `CHECK`, a generated column and a clash all go to the engine, in the same transaction.
I had [judged this not worth a second way to write](cold-caches.md) when the lag was far longer.

Two clusters at once on four busy cores, `bench --only-edits --changes 20/s --replicas 8 --relays 1 --queries 2500 --data 300MB`, 400 changes a run:

| | Engine | Direct (73840cf) |
|---|---|---|
| Confirmation, median ms | 2.63, 2.26, 2.58 | 2.40, 2.01, 2.25 |
| p99 | 5.9, 5.7, 6.0 | 6.5, 5.8, 6.2 |
| `--scenario writes`, changes a second, one run each | 3,000 | 3,370 |

So it saves a quarter of a millisecond, where I had expected 0.45, and nothing at the tail.

`TestDirectUpdatesAreTheEnginesUpdates` sends generated statements to two nodes, and after each compares the bytes that come back and the
address of every branch's contents. It found that I had left out the rule of one branch for a transaction, and that the engine keeps earlier
warnings after some errors. After that, 25 seeds and 50,000 statements showed no difference.

## Not built

**Writing without first confirming the lead.** A transaction's read waits for a round of the group. With that simply removed, the median
confirmation fell from 2.48 and 2.15 ms to 2.12 and 1.91. It would be safe where the log's compare-and-swap then succeeds. But every other outcome
would have to be worked out again after a real round, and a voter that is cut off would answer "the outcome is unknown" where it now says
"safe to try again".

**A direct `CALL dolt_branch`.** It would save the same parser and planner, for a statement that is already the quicker one.
