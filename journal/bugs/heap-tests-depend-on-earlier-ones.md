# Tests of the heap depend on the tests before them

- **Grade:** 3
- **State:** fixed

**Found by** a run of the whole CI.

**How it showed.** `TestAFollowersErrandNeedsRoomInTheVotersMemory` failed once in CI, and 4 of 11 times with `GOGC=off`.

**Cause.** The test was wrong. It set the limit by the live heap after one collection. Earlier tests' servers outlasted that one, and the product's own collection then freed them, so that the errand truly fitted.

**Fix.** Each test that sets a limit by the heap, or measures it, runs in a process of its own (`memorytest.RanElsewhere`), and measures after two collections. The helper fails in a shared process. No assertion or amount has changed.

**Test.** Those tests passed twice with `GOGC=off`, and that one 20 times. So did the whole package with lowered thresholds, in the order that had failed.

**Cost.** About 40 ms for each of them.
