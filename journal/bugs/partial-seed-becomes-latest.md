# A stopped replica's partial copy takes the place of a path's backup

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** A replica with `keep` had stopped after a promotion. `seed s3://` said that its copy "holds the data", and `restore` of
the path then refused.

**Cause.** A stopped node is seeded as it is, since it may have the only copy of some entries. Nothing recorded that the copy was partial.

**Fix.** [The check of every seed](seed-uploads-damage-as-good.md) marks it. `seed` says that it is no backup, its path passes over it, and
`restore` fetches it by its own URL, with exit code 2. Such a copy that 49fb151c made is refused, with the URL of the backup before it.

**Test.** `TestBackupsInObjectStorage` in `test/operations`, seen to fail on 49fb151c.

**Cost.** Lists have two more fields, which earlier releases ignore.
