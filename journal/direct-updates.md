# Updating one row without the planner

The first design was [removed](one-queue-for-a-branch.md#the-direct-update). [The second](#the-second-design) is in use.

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

## The second design

**Problem.** A transaction of 1,000 one-row statements spends [most of its time](scattered-rows.md#the-second-profile) before its commit. There a
quarter of a millisecond is paid a thousand times.

**Choice** (e716479). The first design had its own way into the transaction, so it repeated the rules about rights, branches, clashes and warnings.
This one starts from the parsed statement, inside `Session.Query`, and replaces only the call of go-mysql-server. Its constants are converted by
the code of the many-row `INSERT`, and its row goes through the table's own reader and editor. It takes constants, parameters and `c = c + 1`, with
a key of integers. Anything else, a missing row and a row that may be unchanged are planned as before. The price is that parsing stays.

`TestUpdatesByKeyEqualPlannedOnes` has two clients on each of two nodes, and after every statement compares the bytes that come back and the address
of each branch's data. One run with 40 seeds and 60,000 statements showed no difference. At least a twentieth of each seed's statements skip the plan.

Use the command of [scattered rows](scattered-rows.md#figures) with `--scenario assignments --duration 1250ms`. Each figure is the median of five
transactions of 1,000 statements, in ms until the right answer on the replica. Runs alternated on six cores of a machine whose load was 150 to 500.

| | 9cc68fa | Planned | By key | PostgreSQL |
|---|---|---|---|---|
| Three rounds | 956, 858, 748 | 477, 468, 562 | 438, 416, 426 | 224, 203, 218 |
| A disturbed round | 5,468 | 742 | 472 | no result |
| Three earlier rounds, at the highest load | | 783, 847, 845 | 586, 508, 642 | |

The planned build is 3e48071, so the two also differ in other ways. The gain is 8 to 40%, and least when the
machine is calmest, where I had expected half. That is 0.5 of 9cc68fa, and twice PostgreSQL's time. Of the 206 µs of CPU that such a statement
took in a profile, 56 are parsing, 42 reading a cold leaf, 31 the editor and 28 the socket.

**Not built.** Keeping a plan for statements that differ only in their constants would serve computed values too. But the corrections choose
conversions by a constant's value, so each would have to be proved indifferent. `WHERE id IN (...)` is planned once, so there is little to save.
