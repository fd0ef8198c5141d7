# Two seeds overlap, and `restore` gives the older

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** Two `seed s3://` to one path overlapped, and the older ended last. Both succeeded, and `restore` of the path lacked a
confirmed row that had been backed up.

**Cause.** Each upload compared its position with `latest` as it had read that at its start.

**Fix.** `restore` lists `backups/` and takes the highest. `latest` only saves reads, so a damaged one no longer fails every `seed` either.
A list that cannot be read is an error which names the one before it, and is never passed over.

**Test.** `TestBackupsInObjectStorage` in `test/operations`, seen to fail on 49fb151c.

**Cost.** `restore` of a path needs the right to list. A `seed` makes two more listings.

**Weighed, or tried and failed.** A conditional write of `latest` would do too, but not every server that speaks S3 has one.
