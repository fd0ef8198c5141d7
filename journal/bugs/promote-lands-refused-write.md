# Promoting a deposed leader can land writes whose clients got an error

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the journal's leads, at c362d648. 9cc68fa has it too.

**How it showed.** A leader logged eight writes and was cut off. The other voters went on, refused four of them with error 1213, and were
then lost. The old leader was promoted, and had all eight.

**Cause.** A promotion keeps the whole Raft log. The old leader's disk is the same whether the others confirmed those writes or refused
them, so dropping them would lose confirmed writes. No promise covers a majority that is lost, but the plan and the runbook spoke only of
writes that may not be confirmed.

**Fix.** No rule can decide it, so the operator does, and only where it matters. A voter's own clients have had no outcome for a write that
is in doubt there, so only one whose ticket names another voter can have been refused. Nor can it if half of the voters gave their logs and none
has a later leader's. Otherwise `promote` stops until it has `--in-doubt keep` or `--in-doubt aside`; `--force` keeps them.

`aside` turns each write into one that sets `recovered/EPOCH/NAME`. The first design replayed the writes against a shadow of the refs, and dropped
those that would have clashed. But which of two rivals was confirmed is the very thing that is unknown. So a write that does not build on what is
there gets a name of its own, and no commit is lost. Deletes and changes of users have no commit to put aside, and are dropped.
The plan at first said only that, so nobody could know which removal of a user to repeat. It now names each such change.

**Test.** `TestWritesInDoubtThatAreSetAsideChangeNoBranchAndLoseNoCommit` in `internal/primary` and
`TestWritesThatMayHaveBeenRefusedLandOnlyByChoice` in `internal/cli/operate`, each seen to fail without its part.
`TestAPlanNamesEachChangeThatSettingAsideWouldDrop` in `internal/primary` checks the list.

**Cost.** One more flag, mostly when a primary is promoted while no follower runs.
