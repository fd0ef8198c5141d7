# After twin pushes, a push of that commit can fail for a minute

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](reread-push-dangles.md), at b3de9b2a. That fix did not cause it.

**How it showed.** At `min_history = 1s`, three clients pushed one commit at once, the branches were deleted, and it was pushed again. About
1 push in 70 ended with "dangling references", and so did its repeats for a minute. Nothing changed. With the default `min_history` none of
312 failed.

**Cause.** A twin's upload outlives its push, and counts as present. It is checked again only after a minute, since its session keeps what it
builds on until then. But that session does not answer for another connection, which is told that the head is here and its child is not.

**Fix.** An upload counts for a connection only once it was found whole for that connection. Another's is checked when it first asks about a
chunk in it, and is left out of its answers if a child is gone. It is not dropped then, as it is after the minute: its own push may still be under
way, and would fail as incomplete.

**Test.** `TestAFreshLeftoverUploadCountsOnlyWithAllThatIsUnderIt` in `internal/dolt/remote/leftovers_test.go`, which was the expected failure.

**Cost.** A push that shares a chunk with another's upload reads that upload once.
