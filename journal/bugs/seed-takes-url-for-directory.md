# `seed s3://bucket/atlas` succeeds, into a local folder

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's mistakes, at db34dfc.

**How it showed.** The command reported a backup, which was hard links in a folder named `s3:` on the node's own disk.

**Cause.** To the system a URL is a relative path.

**Fix.** `config.CheckLocalPath` refuses a path that has `://`, or whose first part ends in a colon, as in `host:/backups`. The parser applies
it to every flag that names a file or a directory, and so do `POST /v1/seed` and the setting `data`. A colon elsewhere is allowed, since
backups are often named by their time. `seed` has since learned [to write to a bucket](../backups-in-a-bucket.md).

**Test.** `TestNoPathIsTakenFromAURL` in `cmd/relaychain`, seen to fail without the fix.

**Cost.** None.
