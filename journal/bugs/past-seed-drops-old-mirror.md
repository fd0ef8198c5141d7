# A backup of a moment before the upgrade from 9cc68fa forgets that a database is a mirror

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of [an earlier fix](past-seed-readmits-forgotten.md), at d7880a28, and then a test.

**How it showed.** After the restore the database had the data of that moment, and followed no source.

**Cause.** That release kept the mirrors of `relaychain mirror` outside the log.

**Fix.** The backup gets the mirrors that the upgrade recorded, and its restore brings them back paused.

**Test.** `TestABackupOfAMomentBeforeTheUpgradeKnowsItsMirrors` in `test/operations`, seen to fail without the fix.

**Cost.** Such a mirror needs `mirror --follow` or `--stop`, and grows stale without, like any that is paused.

**Weighed.** They cannot simply follow again. To stop a mirror made
no entry, and no entry names a source. So the log is the same if the database was no mirror at that moment, or that of another
source, and then the restored data would be overwritten.
