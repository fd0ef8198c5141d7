# A big commit chases its branch for eight rounds, and never gains

- **Grade:** 3
- **State:** fixed

**Found by** a model-run storm on saturated cores.

**How it showed.** A commit of scattered rows in a table with three indexes, or an `ALTER TABLE`, took 13 to 18 s while
smaller ones passed it.

**Cause.** Catching up assumed that each round has less to do than the last. But a few hundred scattered rows of others
touch most leaves of the indexes, so 10 MB were written and shipped again in each round. At a voter that does not lead,
the draft first lost a race with the leader's queue.

**Fix.** A draft takes the turn once its replays have written as much as it did itself, unless the last wrote a quarter
less than the one before (`vcs/catchup.go`). One of over 1 MiB that cannot be sent to the leader does not race it.

**Test.** `TestABigCommitCatchesUpOnlyWhileThatGainsOrIsCheap` and `TestScatteredEditsDoNotRaceTheLeadersQueue`.

**Cost.** None known.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** a model-run storm on saturated cores. A commit of scattered rows in a table with three indexes, or an `ALTER TABLE`, took 13 to 18 s while smaller ones passed it.

**Cause.** Catching up assumes that each round has less to do than the last. But a few hundred scattered rows of other writers touch most leaves of the indexes.
So a transaction of 10 MB wrote 7 to 10 MB again in each of its eight rounds, and shipped them to every node. Before that, at a voter that does not lead,
it had spent 1.4 s on a race with the leader's queue that it could not win.

**Fix.** A draft takes the turn once its replays have written as much as it did itself, unless the last wrote a quarter less than the one before
(`TestABigCommitCatchesUpOnlyWhileThatGainsOrIsCheap`). One of over 1 MiB that cannot be sent to the leader does not race it (`TestScatteredEditsDoNotRaceTheLeadersQueue`).

Five nodes shared three cores with six clients that scanned, and eleven that wrote 1 to 5,000 of 60,000 rows at all three voters. These are the slowest `COMMIT`s
of runs of 25 s, in seconds, and rough.

| | 5,000 rows | 1,000 rows | One row | `ALTER TABLE`, in a run of its own |
|---|--:|--:|--:|--:|
| Before | 15.4; 17.6 | 5.6; 2.3 | 1.2; 1.8 | 24.5, of which 17.9 to land |
| Now | 6.0; 5.1 | 3.2; 2.4 | 2.1; 1.5 | 11.2, of which 7.9 to land |
| And if the holder of the turn does not give way to scans. Not taken | 4.4 | 2.1 | 1.7 | |

Judging by the rounds' times was not built: rounds that wrote as much took from 0.4 to 6.5 s.
