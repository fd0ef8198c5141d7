# `verify --data` fails on a read-only mount

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** It ended with "open LOCK: read-only file system". It was also refused while `serve --backup` had the directory.

**Cause.** It always opened the directory for writing, so as to repair it.

**Fix.** A backup that cannot be locked for writing is opened read-only, as `serve --backup` does. Damage is then reported, and not repaired.

**Test.** `TestBackupsInObjectStorage`, in `test/operations`, verifies a backup that is being served.

**Cost.** None.
