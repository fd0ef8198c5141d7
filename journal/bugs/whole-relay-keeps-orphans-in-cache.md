# A whole relay keeps chunks of a deleted branch in its cache

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** `TestADamagedOrphanDoesNotStopTheGroup`, which failed now and then.

**How it showed.** The relay still gave the orphan after every collection.

**Cause.** A relay caches what it passes on, and emptied its cache only when a gap closed.

**Fix.** A collection on a follower that has all the data empties its cache too.

**Test.** `TestAWholeRelayCollectsWhatItHasPassedOn` in `test/faults`, seen to fail without the fix.

**Cost.** None.
