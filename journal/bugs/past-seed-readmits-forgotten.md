# A backup of a moment before the upgrade readmits forgotten names

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** 9cc68fa forgot a replica and revoked a token, and was upgraded. After a `seed --at` of a moment between was restored,
that replica read and the token worked.

**Cause.** That release kept those names outside the log, and every marked seed was trusted to know them. A new seed of a follower that had
never met upgraded primaries was trusted too.

**Fix.** A seed without decisions gets the names that the log's first decision took over, and its restore forgets them. One whose node could
not know them is marked, and its restore shuts out all but `--admit`. Mirrors that `relaychain mirror` began under that release are
[not carried over](past-seed-drops-old-mirror.md), as with that release's own backups of followers: the log cannot tell them from one that was begun later, which would overwrite
the restored data.

**Test.** `TestABackupOfAMomentBeforeTheUpgradeKnowsWhoWasForgotten` and
`TestANewSeedOfAFollowerThatNeverMetUpgradedPrimariesVouchesForNobody` in `test/operations`, seen to fail on 49fb151c.

**Cost.** Such a seed reads the log once more, and has one more note.

**Weighed, or tried and failed.** Shutting out all for every seed without decisions would hit each cluster that has never made one.
