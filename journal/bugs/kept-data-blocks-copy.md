# On a small disk, `data/damaged` keeps a voter from ever copying afresh

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to voters, at 66ed37d. It is in 9cc68fa too.

**How it showed.** A voter whose disk of 200 MB was over half full stayed `copying` at position 0, beside 95 MB of damaged data.

**Cause.** That data went only when under a tenth of the disk was free. The copy fails before that, at the store's reserve, and gives its bytes back.

**Fix.** It also goes when the node reports a problem with its disk. As before, the node must be sure to catch up in the same history.

**Test.** `TestDamagedDataMakesWayForACopyThatDoesNotFitBesideIt` in `test/faults`, seen to fail without the fix.

**Cost.** None.
