# `promote` gives up a commit that a running survivor has

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** A replica had a commit, could not be reached on its peer port, and was one entry behind. The commit
was given up with no `--force`.

**Cause.** The objection asked whether a survivor was whole at the candidate's head.

**Fix.** It asks whether one is whole at the lost commit.

**Test.** `TestASurvivorThatIsBehindMayStillHaveALostCommit` in `internal/cli/operate`, seen to fail with the fix taken
out. The script that first showed it passes.

**Cost.** None.
