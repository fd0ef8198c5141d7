# A restore that is killed while it moves its files cannot go on

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** It left data files without a manifest, and the same command said "not empty".

**Cause.** Only `restore.unfinished` was allowed in the directory.

**Fix.** While that folder still has the manifest, numbered files beside it are its own, and go back into it.

**Test.** `TestBackupsInObjectStorage`, in `test/operations`.

**Cost.** None.
