# Rows that were changed back

## The problem

A transaction clashed only if a row differed between the commit that it read and the head. A lock row is the same again once it
is freed, so [knex ran migrations twice](bugs/changed-back-lock-runs-migration-twice.md). Two states cannot show that, however
they are compared: a tree of hashes has no memory. So something must look at what lies between, on the path of every commit.

## Options

Only the last was built whole. The first is its fallback, so its cost is measured.

- **Compare the trees of each commit between.** It needs no memory, but costs 26 to 39 µs a commit of one row. With 32 writers in
  a queue, each would pay that 31 times in its turn, which is more than the whole commit costs.
- **A version in each row.** It changes Dolt's format, and a deleted row has nowhere to keep one.
- **A map from each row to the position of its last change.** Its cost does not depend on the commits between. But it cannot answer
  for a range, it must see every commit of every voter, and once it is full it can only clash needlessly or fall back.
- **Remember only rows that return to an earlier value.** That misses a row that passes through a locked range of an index.
- **The keys in each log entry.** Every voter would know them, but every replica would pay for them.
- **The log says which moves there were, and a voter remembers the keys of each.** The keys only rule a move out. One that they
  do not is compared by its trees, and so is one whose keys are forgotten. So memory decides the speed, and never the answer.

## How it works

- The moves come from the log and not from the commits' parents, since a reset leaves no commit. The log also has other branches
  and chunks, so a voter indexes its last 65,536 to 131,072 moves by ref.
- A draft's keys come from its pending edits, without reading a tree. They cover the primary key and unique keys, up to 4,096 of
  each, and go along to the leader. A voter keeps 8 to 16 MiB of them.
- The check runs before the turn, and keeps its place. In the turn it sees only what has come since, and the commits under way.
  A later try goes on from there. If that takes 25 ms, the draft leaves the queue and catches up.
- It replaces the comparison of a footprint between base and head, which ran in the turn.
- An autocommit statement is not checked. It would only run again on equal rows, and do the same.

## Numbers

`BenchmarkRivals`, without sockets or disks, on four cores of a busy machine. Old and new ran alternately. Each figure is the time of
one transaction, in three runs.

| | Before | After |
|---|---|---|
| One row, autocommit, 32 writers | 380, 341, 373 µs | 379, 338, 319 µs |
| The same between `BEGIN` and `COMMIT` | 482, 452, 482 µs | 501, 406, 413 µs |
| The same, first read `FOR UPDATE` | 691, 668, 705 µs | 599, 479, 508 µs |
| The same, read through a secondary index | 774, 710, 692 µs | 654, 577, 560 µs |
| 1,000 scattered rows, 4 writers | 45, 41, 39 ms | 42, 38, 41 ms |
| `COMMIT` after 10,000 unrelated commits of this voter | 0.7, 0.5, 0.7 ms | 9.7, 7.1, 7.3 ms |
| The same, if no voter that is asked knows their keys | 1.2, 0.9, 0.8 ms | 387, 358, 259 ms |

The last two grew with the commits between, which the summaries below have mended. The last is the case of rivals that wrote through
another voter that does not lead, and of a new leader.

## Summaries

Somebody must compare the trees of each commit whose keys the voter does not know, about 35 µs each. No record that is filled at
`COMMIT`, or by the voter's own writers, can spare that. So it is done while the transaction is open. Only the last option was built.

- **The last position of each table and hashed key, in a fixed array.** One look for each key. But it cannot answer for a range, and with 2^16
  slots, 10,000 other rows give a false hit to 14% of keys, and so to nearly every changeset.
- **Summaries that writers make as they commit.** They lack other voters' commits, and every 4,096th writer would sort 4,096 keys.
- **Summaries that every voter makes all the time.** Each commit would cost 35 µs more on each voter, mostly for nobody.
- **Summaries in the background, only while a transaction is 50 ms old and may write.** One goroutine for each branch joins the sorted
  keys and the lock marks of windows of 64, 512, 4,096, 32,768 and 262,144 positions. They answer for ranges too, by the code that
  judges one move. A short transaction pays for a timer, and an autocommit statement for nothing.

A check takes the longest window that rules its draft out, and walks only a shortest one that does not, and the 63 positions at most since
the last. A list of keys over 512 KiB stands for its whole index, and each level keeps 4 to 8 MiB. The search of the log for
[locks on written rows](../internal/sql/vcs/lockmarks.go) uses the same summaries. A voter that has them checks before it asks the leader.

`BenchmarkRivals`, on three cores that a full test run shared. Old and new ran alternately.

| | Before | After |
|---|---|---|
| `COMMIT` after 10,000 unrelated commits of this voter | 12, 16, 15 ms | 0.9, 1.0, 1.4 ms |
| The same, of another voter | 464, 355, 465 ms | 3.5, 1.8, 2.3 ms |
| One row, autocommit, 32 writers, seven runs | 432 to 494 µs | 464 to 555 µs |
| The same, five longer runs later | 640 to 732 µs | 674 to 713 µs |
| The same between `BEGIN` and `COMMIT`, seven runs | 568 to 727 µs | 599 to 707 µs |

On three real voters, transactions that 10,000 commits at one of them had overtaken took 6, 7 and 6 ms to commit.

`TestUnrelatedCommitsDoNotAddToTheCostOfACommit` counts the entries and chunks that a commit reads, and
`TestSummariesRuleOutManyMovesInFewSteps` the summaries: at most 40 for a million commits to other tables, and 100 for 100,000 to other rows.

Bounded memory cannot tell a row from any number of others. Commits to the transaction's own tables are still walked:

- beyond the last 100,000 to 200,000 distinct keys, or where 64 positions have over 13,000;
- if it has written over 4,096 rows of the table, or a rival has;
- if it locks by a secondary index, for the commits from before its first such lock.

An independent, model-run test on three voters found two faults, which are mended:

- **A transaction that began with a lookup had no summaries,** since the fast path opens no checkout. That is the usual shape: read a row,
  then write it. After 6,000 unrelated commits its write and `COMMIT` took 320 ms on a voter that does not lead, and now take 6 ms.
  `TestABranchThatWasOnlyLookedUpIsSummarized`.
- **One transaction could start any number of summarizers.** With 1,500 branches read, every commit cost that voter 1,520 µs of CPU
  in place of 700. A transaction now has them for the first 8 branches that it reads, and for the one that it edits.
  `TestFewOfManyBranchesAreSummarizedButTheEditedOneIs`.

Each summarizer woke for every commit to any branch: 1,500 idle transactions on as many branches raised a voter's CPU for a
commit from about 460 to 1,260 µs. Now one goroutine reads the log, and wakes only the summarizers whose branches moved in a window.
Each first notes the windows that it slept through, as the fewest empty summaries that cover them. One goroutine that also summarized
would have let a big commit hold up every branch's summaries.

| `BenchmarkCommitBesideIdleTransactions`, µs on one busy core, three alternating runs | None idle | 1,500 idle |
|---|---|---|
| Before | 116, 108, 72 | 3,230; 3,280; 2,972 |
| After | 111, 110, 127 | 131, 118, 148 |

It left two costs of digests open:

- Where only a scan finds a unique value, as in a key on an expression whose column has changed its collation, each walked commit reads
  the whole transaction. 10,000 rows and 300 unrelated commits took 3.3 s to commit, against 0.1 s with other keys.
- A footprint of over 16,384 ranges joins neighbours, and digests have no order. So a transaction that took and gave up 20,000 values
  of a unique `TEXT` clashed with unrelated inserts. With 9,000 it did not.

## What each step gained

- **Where rows lie in secondary indexes.** At first a footprint on such an index had each move of its table compared, and was slower
  than before: 1,006 and 1,086 µs against 858 and 840. Now the first that needs them lists the index keys of a move, for all.
- **Two generations in place of the cache by address.** That cache drops an entry when its set is full, and one miss costs as much as
  dozens of hits. The commit after 10,000 others took 11 to 31 ms with it.
- **Asking the leader.** On three real voters, a transaction that 10,000 commits at the leader had overtaken took 14 ms to commit
  there, and 563 and 609 ms at the other two. A voter now sends such a draft to the leader, which took 18 and 20 ms.
- **A gap in the log** at first gave a clash. But with a short `min_history` no long transaction on a busy branch would have
  committed. The commits between now stand in for the log.

## What does not clash

Each of these leaves the branch as if the transaction had run alone after the others.

- A change and its undoing within one transaction, merge, fast-forward or push. The branch never had the changed row. A transaction
  that does so still [counts as having locked it](bugs/lock-row-in-one-transaction.md).
- For a transaction that only locks, a commit that a reset took off the branch again, if the node's log has been pruned or has jumped
  past both. One that writes [clashes then](one-check-before-a-commit.md).
- A foreign key that was added and dropped again, or dropped and added as it was. The rows that it changed meanwhile do clash, and a
  replay checks the transaction's rows against the keys of the head. So no row can be wrong, and the manual was corrected.
- Under `LOCK TABLES`, a table that was changed and restored between two of the holder's transactions.
