# On a relay, a follower's backup from 9cc68fa brings forgotten names back

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** reading, as what was left of [the same fault on a primary](old-relay-backup-readmits-forgotten.md).

**How it showed.** The backup was put on a relay and promoted without objection. Nobody was shut out.

**Cause.** It has the same files as a survivor whose cluster has made no decision, so it was taken for one.

**Fix.** The burden of proof is turned round. A follower notes in its store that it began empty under this release, or has had a proof from primaries of it.
Data without that note, without a decision and without a seed's mark may not know who was forgotten. `promote` refuses it until `--admit` names who may join,
and shuts out all others and all earlier tokens. With `--force` alone it admits nobody. A true survivor of 9cc68fa lacks the same knowledge, so this is right for it too.

| Other way | Why not |
|---|---|
| Take the manifest's count of shared runs for the sign of an old seed | It serves collection, and need not outlast a run of the relay. It misses a true survivor |
| Look for a new field in the last entry | The log may be pruned, or have no entry since the upgrade |
| Have every cluster make one decision at its start | It changes the positions of every new cluster |

**Test.** `TestAnOldBackupOfAFollowerDoesNotPassForASurvivorOnARelay` in `test/operations`, seen to fail without the fix.
`TestARelayThatWasUpgradedWithItsClusterIsPromotedAsASurvivor` guards the other side.

**Cost.** A follower of db34dfc or later whose cluster made no decision, and lost its primaries before the upgrade, needs `--admit '*'` too.
