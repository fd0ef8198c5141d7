# Many writers on one branch

The turns described here were replaced by [one queue for a branch](one-queue-for-a-branch.md).

**Problem.** Every transaction is a commit on the branch's head, and the log takes it only if the head has not moved. With N
writers and nothing else, each round has one winner and N-1 wasted replays, and `SET n = n + 1` fails with 1213 in autocommit, which no MySQL client expects.

**Choice.** Writers of a branch take turns on each voter. The one whose turn it is replays its edits on the head that the last one left,
without a new read. On a clash, an autocommit statement keeps its turn and runs again, so it cannot clash twice with writers of that voter.
The queue is only for speed; the log's compare-and-swap keeps the branch right.

A busy voter always has a proposal in flight, so by the time another voter's arrives it is out of date. A queue therefore
pauses for about three commits after a streak. With a fixed streak of 64 (up to the parent of 9526542), 24 writers over three voters had a p99 of 1.4 s.
Streaks are now 48, and 8 once another voter is seen to write.

One-row `UPDATE`s on three voters sharing one busy machine and one disk; single runs, and no write failed in any:

| | A second | p50 | p99 |
|---|---|---|---|
| One writer, at the leader and at the others | 227, 167, 189 | 4 to 5 ms | 9 to 14 ms |
| Dolt 2.3.0, one writer, unreplicated | 171 | 5 ms | 16 ms |
| 48 writers, each on its own branches (two runs) | 3,319, 3,018 | 13 to 15 ms | 35 to 37 ms |
| 24 writers, one branch, one voter | 360 | 64 ms | 109 ms |
| The same, all on one row | 266 | 90 ms | 108 ms |
| 24 writers, one branch, three voters | 340 | 39 ms | 340 ms |
| The same, all on one row | 241 | 32 ms | 2.5 s |

The run with the fixed streak was on a busier machine (144 commits a second), so it does not show cleanly what the change gained, and
the last row is worse than it was then (1.1 s). Send the writers of one hot row to one voter.

**Not built.** One branch takes one commit for each round of the group. Putting a queue's commits into one entry would lift that,
but then a confirmed commit might not appear in `relaychain_log`, and readers of the log count on one entry for each. Keeping both needs a
way to submit a chain of proposals at once.

## Sources that move

`dolt_branch('new', 'src')` reads `src` and creates `new` a moment later. If `src` moved in between, a client could see that move, then no `new`, and then
`new` at the older commit. So every ref that an operation read goes into its proposal as an update that changes nothing. After a
conflict the operation takes its turn on that ref and decides again, and gives up if a ref it would change is a new incarnation. `TestRaces` has the cases.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

- An autocommit statement that meets a clash of rows is run again on the new head, so `SET n = n + 1` from many sessions
  neither fails nor loses an update. So is one whose reads no longer hold. `LOAD DATA` gets error 1213 instead, also
  if a row that it skipped as a duplicate has changed. Other writers of the
  branches that it writes or reads [wait](../docs/internals/primary-group.md#many-writers-on-one-branch) during that second
  run. Send the writers of one hot row to the leader, where the others need not also wait for each commit.
  From a primary in another region, such a run holds up the branch for up to a second.
  A `SERIALIZABLE` one that reads all branches, as `dolt_branches` does, is run again for only half a second, and then gets 1213.
- An `ALTER TABLE` or `CREATE INDEX` keeps no writer waiting for long: it is run again only on the rows that others
  changed meanwhile. It needs a whole second run if one of those rows makes it fail, if it adds or removes
  `AUTO_INCREMENT`, renames the table or has a default such as `UUID()`, or if it changes foreign keys while the table at
  their other end is written.
- At the leader of [distant primaries](../docs/guides/deployment.md#primaries-in-three-regions), a transaction that has only
  written may be on an old position, if that leader was deposed as it began. Its counts of changed rows are then of that
  position, and its first read or its `COMMIT` gets error 1297.
