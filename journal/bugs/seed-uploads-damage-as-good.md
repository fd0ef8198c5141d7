# `seed` passes a rotten pack off as a backup

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** One bit rotted in a relay's pack. `seed s3://` uploaded it and exited with 0. `restore` of the path, which had worked,
then refused and removed all that it had fetched. A seed to a folder was as false.

**Cause.** Only `restore` and `verify` checked chunks.

**Fix.** One check, `Store.VerifyBackup`, serves `seed`, `restore` and `verify --data`. A seed repairs its chunks through its node, which so
mends its own from an upstream. If damage remains, the copy is kept, `seed` exits with 1, and a bucket's list says so and never stands for
its path. `restore` leaves a damaged backup's files in `damaged`, where `promote` refuses them, and names the backup before it. An object
that has moved to another class of storage is read again before it is trusted; that part has no test, since the local server has no such
classes.

**Test.** `TestASeedIsMendedOrElseFails` and `TestBackupsInObjectStorage` in `test/operations`, seen to fail on 49fb151c.

**Cost.** A seed takes as long as `verify`, where its hard links took almost no time.

**Weighed, or tried and failed.** Checking the node in place of the copy would miss a bad copy to another disk, and always fails on a node
whose files are gone.
