# After twin pushes, a push of that commit can fail for a minute

- **Root:** 4
- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test of [a fresh fix](reread-push-dangles.md), at b3de9b2a. That fix did not cause it.

**How it showed.** At `min_history = 1s`, three clients pushed one commit at once, the branches were deleted, and it was pushed again. About
1 push in 70 ended with "dangling references", and so did its repeats for a minute. Nothing changed. With the default `min_history` none of
312 failed.

**Cause.** A twin's upload outlives its push, and counts as present. It is checked again only after a minute, since its session keeps what it
builds on until then. But that session does not answer for another connection, which is told that the head is here and its child is not.

**Fix.** None was tried. The upload could be checked again as soon as another connection asks about it.

**Test.** `TestAFreshLeftoverUploadCountsOnlyWithAllThatIsUnderIt` in `internal/dolt/remote/limits_test.go`, an expected failure.

**Cost.** None.

**Known issue.** With `min_history` under a minute, a push of a commit that several clients have just pushed at once, and whose branches were
then deleted, can fail with "dangling references". Push again after a minute.
