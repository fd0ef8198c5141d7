# A distant replica can never answer `AS OF` a time on a quiet database

- **Root:** 8
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes, at 5e2b657. It came with 0ef2700, and is in no release.

**How it showed.** A sound replica, four hops of 700 ms from the primary, gave 1297 for every time after its last entry.

**Cause.** The [question about landing writes](as-of-time-changes-later.md) costs some round trips at each hop. It was ended after 5 s,
so no try got further than the last.

**Fix.** A read waits 10 s for it. The question goes on for up to a minute, and its answer serves later reads.

**Test.** `TestADistantLeaderIsWaitedForAsLongAsAnyRead` and `TestAnAnswerThatComesTooLateForOneReadServesTheNext` in
`internal/model/repo`, both seen to fail without the fix.

**Cost.** Where the question takes over 10 s, the first such read still gets 1297, and so does one about the last few seconds.
