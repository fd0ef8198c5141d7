# A relay's backup from 9cc68fa is restored without the forgotten names

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729.

**How it showed.** A replica and a token were forgotten under 9cc68fa, and a relay was backed up, as the first upgrade
step allowed. After the restore with this release, the replica joined and the token admitted another. The runbook said
that they would be as at the backup.

**Cause.** Release 9cc68fa kept those decisions in the voters' notes, which a follower never had. [They are now in the
log](i5-promotion-forgets.md).

**Fix.** No program can restore what the backup does not hold, so it trusts nobody. Its promotion forgets the pattern `*`, which ends every
earlier token and name, and then readmits the primaries in the node's file and the names in `--admit`. Such a backup is known by three
things that it lacks: a voter's notes, any decision in the log, and the mark that later releases put on a seed.

Admitting all of `--dir` would have needed no flag. But a forgotten replica usually still has its folder there.

An old backup that is put on a relay, and not on a primary as the runbook says, [needed one more sign](old-backup-passes-for-survivor.md).

**Test.** `TestDataOfAnEarlierReleaseOpensWhole` in `test/operations` restores the relays' backups of three releases, and tries an unnamed
replica and an old token. It was seen to fail without the fix.

**Cost.** After that one kind of restore, each listed node needs `--admit` or `forget --undo`, and joined replicas must join afresh. A plain
copy of a later follower's directory is treated in the same way, if its cluster had made no decision.
