# A full voter and its only follower wait for each other

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** An import filled a small voter, and was deleted. Its relay, with `discover = false`, held the floor, so the other voters kept the import. Both stayed out until `hold` ended.

**Cause.** The voter judged a snapshot by the size of the other's store, which includes history, and was not ready until it had that history too.

**Fix.** Voters tell each other of their last delete or force. One that is too small tries a snapshot after each, at intervals that grow while those fail.
If the history does not fit, it serves without it and says `disk`. Its follower is resynced, the floor rises, and the finding ends.

Ending the hold of that voter's followers was weighed. It would have resynced followers that the other voters could still serve, and helped against no other hold.

**Test.** `TestADeleteMakesASnapshotWorthOneMoreTry` in `internal/primary/room`, and `TestAFullVoterAndItsOnlyFollowerRecoverOnceTheImportIsDeleted` in `test/faults`.

**Cost.** A delete may cost a full voter one download in vain. The snapshot must fit beside its old data: it empties itself only if the history would fit too. That is [open](snapshot-must-fit-beside-old-data.md).
