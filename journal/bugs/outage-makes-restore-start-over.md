# An outage makes `restore` start over

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of backups, at 62e3f35c.

**How it showed.** The network failed for 30 s with nine tenths of a backup downloaded. `restore` gave up after 10 s, and deleted all that it had.

**Cause.** It wrote straight into the data directory, so removing the files was its only way to leave no half store.

**Fix.** It downloads and verifies in `DIR/restore.unfinished`, and then moves the files up, the manifest last. The next `restore` into that
directory [copies and hashes](resumed-restore-trusts-failed-sync.md) what is there, and asks for the rest of each file by its range. A file whose hash then fails is downloaded whole before the
bucket is blamed, so what was left may be rotten, or of another backup. A `restore` that is killed during
its check no longer leaves an unchecked store either.

Waiting longer was not chosen: no bound suits every outage, and it does not help a command that is killed.

**Test.** `TestBackupsInObjectStorage/an_interrupted_restore_is_no_store,_and_the_next_goes_on_from_it` in `test/operations`, seen to fail without the
fix. It counts the bytes that the second try gets.

**Cost.** A failed `restore` keeps its disk space until the folder is removed. One that is killed during the final renames leaves files without a
manifest, which must be removed by hand.
