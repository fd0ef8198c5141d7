# A dump of a served directory that was still filling in is empty, and ends with success

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [the fix that serves such a directory](archive-in-mid-copy-cannot-be-served.md).

**How it showed.** The branch lacked its commit. `mysqldump` and `mariadb-dump` wrote no table, and exited with 0.

**Cause, fix, test and cost** are those of [stale-node-dumps-nothing](stale-node-dumps-nothing.md). Both real tools were run on such a directory.
