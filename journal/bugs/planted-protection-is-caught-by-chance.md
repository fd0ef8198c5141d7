# The planted bug "ignore a protection" is caught only by chance

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** repeated runs of the planted bugs on busy cores.

**How it showed.** Seven storms caught it with 11, 2, 7, 3, 3, 1 and 2 violations. One with none would have failed CI.

**Cause.** The bug was planted in the check that a voter makes as it applies a write. Later a second check came ahead of that, and refused
most of the storm's deletes. Only one that raced closely with its protection still got through.

**Fix.** It is planted in both, as every other bug that two layers guard against. The storms race eight deletes with each protection,
and not one, since faults may leave them fewer than ten rounds.

**Test.** `TestEveryPlantedBugIsCaught/ignore_a_protection`.

**Cost.** No planted bug shows any longer that the storm catches that race, though it looks for that more often.

**Tried and failed.** Either change alone left some storms with only 3 or 4 violations.
