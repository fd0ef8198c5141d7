# One queue for a branch

This replaces the turns of [writers-on-one-branch](writers-on-one-branch.md).

## The problem

At `1252a5d` a writer held its branch's turn through a whole Raft round, so 32 writers made as many commits as one. Each voter had its own
queue, so a long statement lost the race to small writers on another voter every time. A big commit held the turn while it was copied.

## Options

Only the last of each was built. The figures for the others are estimates.

**Getting past one commit a round.**

- *A batch as one command.* The next batch builds on chunks that no voter has applied, so it could not be acknowledged until the first was.
  Replay, unpacking and the round then add up: about 2,700 a second. One command would also make many entries, and the store applies one at a time.
- *A chain of ordinary writes* has the same wait.
- *Chained writes.* A write makes an entry only if its ref is at the old target, and then every voter has all that this reaches. So a voter need
  not check those chunks beforehand. The write lists the few that it takes from elsewhere. Each commit stays one command with its own outcome,
  and Raft's shared sync does the batching.

**Sharing the turn among voters.**

- *Passing a token.* The next voter must wait for the last one's commits to land, which is again a round for each batch.
- *Always sending transactions to the leader* would make it replay for every quiet branch too.
- *Sending them only while a branch is contested.* A voter that loses a race, or holds a turn, tells the others.
  Left at that, every transaction at a leader that dies would have an unknown outcome, where before it rode through the election.
  So such a write names the term in which the leader was asked, and is refused in any other. Once the next term has begun, the log says what happened.

A long autocommit statement that clashes holds the group's turn and runs again. That is twice its time alone, and the other writers wait for
one run. Replaying their rows into a new index would spare them that, and was not built.

## Where the time went

The first version (`0cc1ff2`) made 2,600 to 4,100 commits a second, and its turn was busy 87% of the time, at 215 µs a commit.

- Finding the transaction's own rows was a quarter of the turn. It now happens before.
- The tree editor drew a boundary for each entry of each node that it copied. It now copies in one step the entries that drew none before.
  With both, the turn took 125 to 140 µs.
- Applying took 120 to 140 µs, over half of it unpacking. That now happens during the sync, and applying takes about 65 µs.

I expected the turn to be the only limit. But 32 writers need a mean of 5.3 ms to reach 6,000 a second, and timers in one run of 3,700 showed
6.4 ms at the leader and 9.5 at the others. Of those, confirming the read position took 1.2 and 2.8 ms, and the Raft round 3.1, of which one sync was 0.55.
Neither a larger heap nor fewer processors changed the rate by more than the noise. 64 writers made 5,000 a second.

## Result

The target of 6,000 a second was missed. These are three alternating runs of `bench --scenario branch-writes --writers 32`, with three voters
and a replica on one machine of 32 cores:

| Commits a second | `1252a5d` | New | PostgreSQL, one primary |
|---|---|---|---|
| An idle machine, at `412c8d6`, before unpacking ahead | 619, 499, 566 | 3,377, 3,393, 3,523 | not run |
| The voters' CPU for each, in ms | 4.2, 5.2, 4.5 | 2.7, 2.5, 2.4 | |
| A machine with a load of 60 to 70, at `ad6e4f6` | 342, 336, 396 | 1,324, 2,390, 2,933 | 10,081, 14,539, 16,077 |
| The same, at a load of 24 to 37 | 423, 439, 418 | 3,078, 3,811, 2,255 | 19,429, 20,342, 12,051 |

The best single runs, on that second machine at a load of 20 to 27, made 4,700 and 4,970. The replica was at most 20 ms behind at the end of any run.

These are single runs on the shared machine, with a million rows, and ten small writes a second at another voter. In brackets is the longest small write:

| ms | Alone | Writes to another table | To the same table |
|---|---|---|---|
| `CREATE INDEX` | 1,185 | 1,203 (17) | 2,333 (1,185) |
| A full `UPDATE` | 2,772 | 2,821 (8) | 5,323 (2,591) |
| `dolt_merge` | 1,153 | 1,591 (695) | 1,845 (890) |

A second run, at `ad6e4f6`, took at most 1.5, 1.8 and 2.5 times as long as alone.

While 300 MB was written and committed, 50 one-row edits a second on that branch had a p99 of 26 ms in the benchmark's `big-commit`, and of
29 ms when they went to other rows of the same table through another voter.

In these runs the leader grew to 1.2 GB. It was about 0.2 GB before the cache was sized from the machine's memory, and the likely cause is
that replays fill it with nodes of commits that nobody reads again.

32 writers of one row still take a round each: 346 a second, with a p99 of 125 ms.

## AUTO_INCREMENT

Voters that inserted into one table passed each other's [ranges](auto-increment.md), and so reserved again and again. A voter whose range was passed
now draws from the leader's for a second. That is a round trip without a sync. Six clients, three voters and six branches, at a load of 50 to 67:

| | `1252a5d` | Own ranges (`1f22d3b`) | The leader's |
|---|---|---|---|
| Inserts a second | 904, 506, 1,619 | 804, 787, 1,159 | 849, 1,699, 1,539 |
| The voters' CPU for each, in ms | 4.1, 4.2, 3.9 | 5.0, 4.9, 5.6 | 4.1, 4.4, 4.3 |
| Values used for each row | | 2.5 | 1.0 |

At first this gained nothing, and I blamed reservations that ran side by side, and made them wait for each other. The cause was a panic on the leader,
which was recovered in silence. It is logged now. The waiting was kept, and was not measured alone.

## The direct UPDATE

It was [worth a quarter of a millisecond](direct-updates.md), and every rule about writes had to be written twice, so it is gone.
On the busy machine, one client's median went from 2.6, 2.7 and 3.4 ms to 3.6, 3.1 and 4.0, between builds that also differed in other ways.
With 32 writers it showed no gain: 2,550 a second, against 3,540 for a statement that went through the planner, in one noisy run each.

## Corner cases

### What uses the queue

Edits that are in no tree yet go straight into the trees of that commit, if they are of at most 16 rows. More go into
those of the voter's newest head, before the turn. Big ones wait before a busy queue, and three at a time catch up
with its last commit, so their turns are short. Two other kinds of work use the queue:

- A merge whose other side changed only rows of tables with a primary key, and none that the branch has changed.
  A voter runs the merges between two branches one at a time, and one serves all that were waiting.
- The second run of a small autocommit `INSERT`, `UPDATE` or `DELETE` that met a clash. It runs in its turn, on the
  previous commit, and counts only if that lands.

Such a **chained write** makes an entry only if the branch is at the commit that it built on, and in that case every
voter has that commit's chunks. So in step 2 above a voter needs only the chunks that the write takes from elsewhere,
and does not wait for the write before.

A merge takes its source as it read it, so the source's writers go on. Its voter proves that the source reaches that commit, and
the write makes an entry only if the source has not been forced since. Otherwise the merge runs again.

A voter uses its own queue until it loses a race for the branch. It then tells the others that the branch is
**contested**, and for the next 3 s all send their transactions to the leader's queue. If the leader or the link to it
is lost, each voter [voids their tickets](../docs/internals/primary-group.md#fencing), looks for its transactions in the log, and runs the missing ones again.

### What keeps the turn

Some work keeps the turn, for the whole group, until it has landed, and the branch's other writers wait:

| Work | What the others wait for |
|---|---|
| A transaction with more than 1 MiB of new chunks, or 48 MiB if it has at most 4 MiB of edits to rows | one replay and one round. First it catches up with the branch, for up to eight rounds while that gains, and sends its chunks ahead |
| An amended commit, or one that has protected history or rows of another branch | one replay and one round |
| An `ALTER TABLE` or `CREATE INDEX` on a table that others write | one round, and a run on the rows that they changed last. It catches up first, in the same way |
| Any other autocommit statement that met a clash, or an `ALTER TABLE` that [needs all rows again](../docs/reference/sql.md#transactions) | its whole second run |
| Those second runs, on a voter that does not lead | one round for all that are waiting there |
| A fast-forward, pick, revert or reset, while the turn is held or just was | one round |
| Any other merge or change of refs that lost a race | its whole second run |

A voter that holds a turn at the leader loses it after 1 s of silence, or after 3 s in which it has not kept up with
the log, as when its disk is stuck. An empty command goes through the group each second meanwhile.

### Rows that were changed back, and lulls

A replay costs nothing for a table that only one side changed, and otherwise what the smaller side changed.
A client's transaction is also checked against each move of the branch since it began, so that it meets a row that was
changed back. A voter remembers the keys that the latest commits touched, in 16 MiB, and otherwise compares their trees.
While a long transaction is open, its voter summarizes those keys in the background, so the check passes over unrelated commits.
Only the moves that are made while the transaction waits for its turn are checked in it.

Deleted names are not remembered, so a branch that a push or a single copy creates lands only if no ref at all was deleted
since its voter read the log. After three tries the voter asks all voters for a **lull**: they put off deletes for as long
as three more tries would take, and at most 2 s.
