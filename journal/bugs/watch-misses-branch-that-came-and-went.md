# A watched ref that is again as it was does not clash

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** A transaction locked the absence of a branch, which was made and deleted again, and committed.

**Cause.** A watch compared the digests of two states.

**Fix.** The check also reads the log between them (`sql/vcs/watches.go`). See [one check before a
commit](../one-check-before-a-commit.md) for what it still leaves out.

**Test.** `TestAWatchedRefClashesThoughItIsAgainAsItWas`.

**Cost.** A transaction with watches reads the entries since it began, once.
