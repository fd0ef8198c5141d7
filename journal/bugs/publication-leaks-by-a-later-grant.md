# A publication without `--tables` shows every table to a partner who is granted it afterwards

- **Grade:** 1
- **State:** open

**Found by** going through what [the guards](../publications.md#two-guards) leave open, before any release had publications.

**How it showed.** Two slips passed without a word, and a grant then opened the hidden table:

- `--tables` was forgotten for a new branch that nobody was granted yet.
- The table was dropped from the source, which was published without `--tables` to a branch that had it, at its head or in a history that came from `dolt_branch`.

**Cause.** A call without `--tables` was taken to mean "all", and only one with it read the branch's history.

**A fix that was taken out again,** since it needs a new flag and breaks every first publication that follows the guide. It is in 8e465301. A new branch needs `--tables` or `--all`. Without either, a publication that drops something, or whose branch shares history with the source, is refused if
the branch ever had anything that it lacks. `--all` lifts no other guard. A guard in `grant` was weighed and not built: it cannot know what a branch was meant to have.

**Test.** Two cases of `publishing.txt`.

**Cost.** One more word in the first call, and in the release that drops a table. Without either flag, a publication from a related source reads all the branch's commits.
