# A bot stops the writers of a branch that it may not read

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** A bot's slow `SERIALIZABLE` write asked `dolt_branches` about main. Its second run held main's turn for as long
as it liked.

**Cause.** Hidden refs were watched, and a second run holds the turns of all that it depends on, without a deadline.

**Fix.** A hidden ref is not watched. A turn on a branch that the user may only read ends after 1.5 s: see [a turn is a
lease](../a-turn-is-a-lease.md).

**Test.** `TestHiddenBranchesNeitherFailAUsersCommitNorWaitForIt` and `TestAReaderOfABranchLosesItsTurnThere`.

**Cost.** A write that takes longer than that, and reads rows that keep changing on such a branch, ends with 1213.
