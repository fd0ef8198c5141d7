# `verify --data` passes a directory with no backup in it, and `promote` makes an empty cluster of it

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** A refused `seed` left a `LOCK`, or a backup lay one directory too deep. `verify` said that the data
was whole, and made an empty store there.

**Cause.** Any file counted as a store, and opening one created it.

**Fix.** The tools for a stopped node need a `MANIFEST` or a data file, and touch nothing otherwise. A store with no
entry is no backup. `seed` checks that the node is whole before it makes the directory, and a `LOCK` that an interrupted
one left does not make it count as used.

**Test.** `TestADirectoryWithoutAStoreIsNoBackup` in `test/operations`, seen to fail without the fix.

**Cost.** None.
