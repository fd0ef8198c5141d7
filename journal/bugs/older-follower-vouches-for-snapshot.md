# A follower of an older protocol lets voters serve an old snapshot

- **Grade:** 1
- **State:** open

**Found by** reading, as the cost of [another fix](upgrade-of-containers-never-ends.md).

**How it shows.** The disks of most voters are put back to a snapshot that was taken while they were stopped. They wait for their witnesses, until a follower with an older protocol calls. Then they serve the old state, until a follower that has more reports.

**Cause.** To the voters that looks like an upgrade in new containers: stores that were closed in order, no memory, and followers that cannot speak yet.

**Fix.** None yet. Allowing it only for a store that an older protocol last wrote was weighed, and not built. A store would have to record its protocol, and keep the old one until the followers have reported, or a second restart would stop the upgrade. A snapshot from just before the upgrade, which is the likeliest, would still pass.

**Test.** `TestAnOlderFollowerDoesNotVouchForASnapshotOfAStoppedVoter` in `internal/primary` has the expected failure, with one voter.
