# A follower that has stopped at a fork deletes its directory for one wrong byte

- **Root:** 1
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** A relay had a confirmed row that a promotion gave up. `verify` met a flipped byte in its log, and it
deleted all its files and copied the new history.

**Cause.** Any damage ended the instance, and a follower's files were then deleted, whether or not another node had its
entries.

**Fix.** A node that still runs copies afresh only if it has not stopped, and a voter only if it has a leader. Every node moves
its files to `data/damaged`, and none deletes them until it has the same again in the same epoch. If the epoch has
changed, the directory is renamed and stays. That also takes `dolt/` out of the new history.

**Test.** `TestADamagedFollowerKeepsWhatOnlyItHas` and `TestADamagedFollowerDropsWhatItHasCopiedAgain` in
`test/operations`. The first was seen to fail without the fix.

**Cost.** A follower holds its old files beside the new until it is whole, or until less than a tenth of the disk is
free. If a promoted cluster's node loses its `MANIFEST`, the old files stay until an operator removes them.

**Tries that failed.** At first a follower too waited for a route to a leader. Damaged refs break its link at every entry,
so it never had one, and `TestFlippedBytesAreNeverServed` found it stale for good.
