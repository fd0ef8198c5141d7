# An upgrade of primaries in containers never ends

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** New containers have a new `/dev/shm`, so the primaries waited for their relays' reports. They refused the relays' older protocol, and the first upgraded relay never became ready.

**Cause.** After a reboot the group [needs its witnesses](reboot-waits-for-relays.md), and across versions those cannot speak before their turn.

**Fix.** The group goes on after the usual 2 s if a voter has refused a member of the roster for its older version, that voter's store was closed in order, and the files are no copies.

The refused follower's position would be better evidence. But it reports only after an offer in its own protocol, and every later release would have to speak all earlier ones.

**Test.** `TestVotersThatWereStoppedForAnUpgradeDoNotWaitForFollowersThatTheyRefuse`, in `internal/primary`.

**Cost.** If the disks of most voters are put back to a snapshot that was taken while they were stopped, and a follower of an older version then calls, the group serves before a witness has reported. The first follower that has more stops it. That is [open](older-follower-vouches-for-snapshot.md).
