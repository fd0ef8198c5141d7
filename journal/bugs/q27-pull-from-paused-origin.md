# A voter's log waits behind a pull from a paused voter

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** reading the code after a storm, at 9cc68fa.

**How it showed.** It was never seen. A pull sits out an outage for up to 5 minutes, and a fetch for the log waited for
any earlier pull of the same commit.

**Cause.** The wait did not look at where the earlier pull came from.

**Fix.** It ends once that source is out of reach, if the fetch has another.

**Test.** `TestAPullDoesNotWaitForOneFromAVoterThatIsGone` in `internal/primary/progress_test.go`, seen to fail with an
unconditional wait.

**Cost.** None.
