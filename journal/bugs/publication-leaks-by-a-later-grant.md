# A publication without `--tables` shows every table to a partner who is granted it afterwards

- **Grade:** 1
- **State:** open

**Found by** going through what [the guards](../publications.md#two-guards) leave open, before any release had publications.

**How it showed.** Two slips passed without a word, and a grant then opened the hidden table:

- `--tables` was forgotten for a new branch that nobody was granted yet.
- The table was dropped from the source, which was published without `--tables` to a branch that had it, at its head or in a history that came from `dolt_branch`.

**Cause.** A call without `--tables` was taken to mean "all", and only one with it read the branch's history.

**Fix.** Of the second slip. Without `--tables`, a publication that drops something, or that is the first on an existing branch, is refused if the branch
ever had anything that it lacks. Naming that with `--tables`, once, says that it may stay. A publisher who sees the first slip can now
[delete the branch and begin again](deleted-publication-stays-readable.md).

**Why the first stays.** A forgotten `--tables` and a publication that is meant to be whole are the same statement, and the grant is the same too. To refuse it
takes another word for "all", which 8e465301 had as `--all`, and breaks every first publication that follows the guide. To demand `--tables` instead would leave no
way to publish triggers and routines. A guard in `grant` cannot know what a branch was meant to have.

**Test.** Two cases of `publishing.txt`, seen to fail. The expected failure is `TestALaterGrantOpensNoTableThatAFirstPublicationDidNotName` in `test/operations`.

**Cost.** The release that drops a table needs `--tables`, and so leaves out triggers and routines. To keep those, drop the table on the branch itself first. Such a
publication reads all the branch's commits.
