# A primary whose directory is gone cannot be seeded to a bucket

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** After `rm -r` of the data directory, `seed s3://` failed.

**Cause.** The copy was staged inside that directory.

**Fix.** While its files are displaced, a node stages in the system's temporary directory.

**Test.** `TestBackupsInObjectStorage` in `test/operations`, seen to fail on 49fb151c.

**Cost.** That directory needs room for the data.
