# `verify` removes the past from an archive's backup

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** An archive's backup had one rotten bit in its past before a resync. `verify --data`, with another node's `--config`,
removed that whole past, and said that the data was whole.

**Cause.** To tell whether a damaged chunk is garbage, `verify` ran a full collection. Whether that keeps an archive's past came from the
configuration.

**Fix.** On a backup `verify` only marks, and counts all the past that the directory has as needed. That holds for `--data`, and for any
seed that no node has run on.

**Test.** `TestVerifyTakesNothingFromTheBackupOfAnArchive` in `test/operations`, seen to fail on 49fb151c.

**Cost.** Damage in a plain relay's leftover past now counts against its backup.

**Weighed, or tried and failed.** A mark in the manifest would not have protected the backups that exist.
