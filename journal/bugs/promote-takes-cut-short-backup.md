# `promote` takes a backup whose pack or log is cut short

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at feee727.

**How it showed.** The copy of a backup had stopped in the middle of a pack. The plan listed no loss, the new epoch took
writes, and reads failed with error 1105.

**Cause.** A store compares only its mapped files with the manifest when it opens. The plan knew of damage only in the
Raft log.

**Fix.** The plan reads the last byte of every file that the store lists, and objects if one is missing. Refusing to
open such a store was left out, since a node can mend a pack from the others while it serves. Checking every hash was
left out too: at 2 TB that would keep the cluster down for hours, and `verify` does it.

**Test.** `TestABackupThatWasCutShortIsNotPromoted` in `test/operations/damage_test.go`. Seen to fail without the fix.

**Cost.** One read for each file.
