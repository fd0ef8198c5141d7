# A backup of a moment before the upgrade from 9cc68fa forgets that a database is a mirror

- **Grade:** 3
- **State:** open

**Found by** a model-run reading of [an earlier fix](past-seed-readmits-forgotten.md), at d7880a28, and then a test.

**How it showed.** After the restore the database had the data of that moment, and followed no source.

**Cause.** That release kept the mirrors of `relaychain mirror` outside the log.

**Fix.** None. Run `mirror --follow` again.

**Test.** `TestABackupOfAMomentBeforeTheUpgradeKnowsItsMirrors` in `test/operations` is an expected failure.

**Cost.** None.

**Tried and failed.** The upgrade records the mirrors of its own time, and those could be carried over. But to stop a mirror made
no entry, and no entry names a source. So the log is the same if the database was no mirror at that moment, or that of another
source, and then the restored data would be overwritten.
