# An election shortens the history that is kept

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** `min_history` was raised in two voters' files. The third was elected and pruned, and `undo` failed.

**Cause.** Only the leader's file counted.

**Fix.** The most that any voter asks for counts, and goes into the log. The status names a voter that asks for less.
See [the design](../decisions-in-the-log.md).

**Test.** `TestAnElectionDoesNotShortenWhatIsKept` in `internal/primary`, which needs the new code and was not run
without it. `TestDecisionsOutlastTheLossOfAllPrimaries` in `test/operations/decisions_test.go`. It fails on the program
of 9cc68fa.

**Cost.** To keep less, every voter's file must be changed. A new leader holds the floor for up to 3 s.
