# The doubt that a lone primary resumes outvotes a running follower

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of [the fix that keeps a doubt across a restart,](lone-clock-misleads-undo.md) at 78cf2342, which brought it.

**How it showed.** A clock that was an hour slow was set 5 s too fast while the primary was down. One of two replicas stayed down too. No
doubt was reported, and `undo` took back a write from before its time.

**Cause.** The silent replica's clock was guessed to be an hour ahead still. With the other's 5 s behind, the primary's own was the middle one.

**Fix.** The first report that shows anything of a real clock ends all guesses.

**Test.** `TestAResumedDoubtOutvotesNoFollowerThatSpeaks` and `TestANewFollowersReportWithoutAStampEndsNoResumedDoubt` in `internal/primary/clocks`, seen to fail.

**Cost.** After a restart, one follower whose clock is as wrong as the primary's ends the doubt, until the others speak.
