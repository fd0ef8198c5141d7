# A deputy at the leader

**Problem.** With voters 80 ms apart and writers of one row at all three, that row took 29 updates a second, and a write to another row of its branch 487 ms. The targets
are 50 and 100. A voter [borrowed the whole branch](../../more-work-in-the-queue.md#second-runs) for its second runs, and kept it for four round trips.

| Option | |
|---|---|
| Lend only the rows | The voter's runs would build on each other's edits, over a head that has moved. That is the state of no position, so all their reads would need checking. Not built |
| Send the statement and its session, and bring back the result | Rights, variables, errors and warnings would all need a second way. If the leader died, the log would show the commit but not its result, so a write that now rides through an election would be unknown. Not built |
| **Send the statement with its draft, and commit only if the result is the first run's** | No result comes back, so the voter learns the outcome, or fences it off, as for any draft. It costs no round trip of its own. Whatever differs goes the old way |

The **deputy** is a session that the leader makes for one statement. At first it took only an autocommit `UPDATE` of one table, with no variable, function or subquery. It sets the
system variables that the client had set, and compares a digest of all of them. A list of those that matter would have been shorter, and wrong one day. The statement
is not part of the draft, since a follower may send one of those, and is not trusted with the deputy's rights.

Rough figures, from one run of 5 s each on a busy machine, with 32 writers:

| | Updates of the row a second | Another row, median and worst ms |
|---|--:|--:|
| Before | 29 | 487; 851 |
| With a deputy | 31 | 439; 780 |
| And without `server_uuid` and `uptime` in the digest | 119 | 83; 88 |
| All writers at the leader, for comparison | 123 | 84; 182 |

The middle row passed its tests, where both sides share a process. go-mysql-server lets a session set those two, so the deputy always declined.

## More kinds of statement

Real writers of a hot row use upserts and `NOW()`, and those still borrowed the branch. A deputy now takes any write of one table.

| What a statement may depend on | |
|---|---|
| The time, the connection's number, the last counts and keys | They go with it |
| User variables | They go with it, if each unpacks to the same value and type where it is packed. The deputy fails on reading any other, or setting one |
| Functions | A list of the safe ones. A list of the unsafe ones would be shorter, but a gap in it would be a wrong row, and a gap in this one costs only time |
| Subqueries | Only of stored tables of the branch. Views may hide any function, and what the tables of refs show depends on rights |
| A generated key | No deputy, since a second run draws another |

A `DELETE` that clashes has often lost its row, so its count differs. The leader now says so, and the session begins anew without the turn. Its sixth run borrows the
branch as before, so nothing starves.

| 32 writers at three voters; one rough run each | A second, before | Now | Another row, median and worst ms, before | Now |
|---|--:|--:|--:|--:|
| Upsert | 37 | 117 | 338; 631 | 84; 172 |
| With `NOW(6)` | 34 | 116 | 438; 813 | 85; 99 |
| With a variable | 33 | 119 | 371; 790 | 85; 98 |
| With a subquery | 40 | 116 | 302; 630 | 86; 179 |
| Deletes and upserts of one row, at random | 33 | 69 | 546; 812 | 91; 655 |

In the last row every second result differs, so a few statements still reach their sixth run. Their own worst time rose from 1.8 to 2.5 s.

## The other figures of distant voters

From the same runs, as medians of 7 in ms.

| | Measured | Target |
|---|--:|--:|
| A write at the leader; at another voter | 84; 164 | 90; 170 |
| 400 kB at the leader | 115 | 150 |
| Merges a second, with clients at the leader; at all three | 174; 94 | 50 |
| A transaction at another voter, or a write there while others write | **246** | 170 |

The last is one round trip for the view and two for the commit. To begin such a transaction on an unconfirmed view would fail it whenever its own client had just written
by a quicker way. To let the voter count its own disk and the leader's as the majority has [the costs found before](../../proposing-on-a-premise.md#options). The first [was tried later](a-transaction-at-a-distant-voter.md).

## Merges with near voters

One run each, on five cores of a busy machine, and rough. A branch that is a million commits old was not run.

| | Measured | Target |
|---|--:|--:|
| A one-row branch that is 30,000 commits old | 4 ms | 10 ms |
| Merges into `main` a second, from 32 clients at the leader; at all three | 490; 379 | 300 |
| 600 reverts | 0.2 s | 0.2 s |
