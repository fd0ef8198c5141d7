# `verify --data` removes the past from an archive's backup whose pack was cut short

- **Grade:** 1
- **State:** fixed, and never released

**Found by** an independent, model-run test of the operator's tools. No release had it.

**How it showed.** With the configuration of a node that is no archive, it mended the pack, removed all branches that were deleted before
the last resync, and called the backup whole.

**Cause.** A pack that has lost its end is replaced by a collection, which went by that configuration.

**Fix.** Every pass in a backup marks as an archive does.

**Test.** `TestVerifyTakesNothingFromTheBackupOfAnArchive` in `test/operations`.

**Cost.** None.
