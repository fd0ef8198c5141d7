# `seed` writes a backup into the node's own data directory through a symbolic link

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729.

**How it showed.** The backup was accepted. The node's data stayed sound, but the node later deleted the backups that
lay under its `rehearsal`, `cache` and `damaged` folders.

**Cause.** The two paths were compared as they were written.

**Fix.** Links are resolved in the part of each path that exists.

**Test.** `TestNoBackupIsMadeInsideTheDataThroughALink` in `test/operations/recovery_test.go`. It fails without the fix.

**Cost.** None.
