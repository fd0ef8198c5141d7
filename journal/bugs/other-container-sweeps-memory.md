# A primary's start removes the record of one in another container

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of deployments, at 49fb151c.

**How it showed.** Two containers shared the host's `/dev/shm`. The first one's next restart counted as a reboot, and it answered nobody while its follower was down.

**Cause.** A record went if its configuration could not be seen, and the writer kept the unlinked file. Two containers with the same path also shared one record.

**Fix.** A record goes only if its owner is missing from the very directory that it was seen under. One that has vanished is made again. Its name includes the cluster and the node.

**Test.** `TestARecordOutlastsTheSweepOfOneWhoSeesAnotherVolume`, `TestARecordThatHasVanishedIsMadeAgain` and `TestOwnersOfOnePathHaveARecordEach` in `internal/base/volatile`.

**Cost.** The records have new names, and an earlier one is taken over. Those of a container that is gone keep 8 kB until a reboot.
