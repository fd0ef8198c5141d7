# An upgraded replica below a late relay never takes an unsigned entry

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes after 49fb151c. No release had it.

**How it showed.** With 4 s each way above its relay, a replica that lacked one entry of 49fb151c never became ready.

**Cause.** It [asked the primaries about that entry](../signing-the-log.md) on the link's reader. The link seemed silent and was closed, which ended the question.

**Fix.** The question goes on by itself, and the reader waits for it for at most half a second.

**Test.** `TestALinkIsReadWhileThePrimariesAreAskedAboutAnUnsignedEntry` in `internal/replication/follower`, seen to fail without the fix.

**Cost.** While a slow answer is awaited, the relay sends the same entries again.
