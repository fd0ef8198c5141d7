# A test of collection puts the chunk back that it then looks for

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a full run of CI, at 7ca2497.

**How it showed.** `TestAWholeRelayCollectsWhatItHasPassedOn` failed every time after [a change to reads by
hash](q43-nodes-disagree-on-old-commit.md).

**Cause.** Its helper collected, queried the commit, and then asked for the chunk. The query makes a relay fetch the
chunk from a primary that has not collected, and cache it. Before that change the test passed only by chance, in one run
at the 80th try.

**Fix.** The helper asks for the chunk straight after the collection, and then queries. It demands both answers, as
before.

**Test.** The same test.

**Cost.** None.
