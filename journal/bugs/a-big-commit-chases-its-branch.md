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
