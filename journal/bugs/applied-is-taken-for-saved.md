# A waiver is granted, and a voter may empty itself, on entries that another has only applied

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run reading of [confirming at the majority,](../confirming-at-the-majority.md) before any release had that.

**How it showed.** In tests with one voter's syncs held up. The consequences below follow by reading, and were not played out.

| What took "applied" for "saved" | What could follow |
|---|---|
| The leader granted a waiver once every voter had applied it | That voter, killed and promoted, does not know of a replica that answers without proof, and `wait` passes without it |
| A voter called its applied entries saved once its store's position was durable. Joins and tickets move no position | A cramped or damaged voter empties itself, and leaves such an entry on a minority |

The milestone's file had the opposite fault. After a change of members it named the last entry of the Raft log on disk, though the store had been synced with the
change. It stayed so until the next write, so after a reboot a copy from before the change was not seen to be old.

**Cause.** A voter used to apply only what its own Raft log had. The change found the places in package `consensus` that relied on that, and not those outside it.

**Fix.** A waiver waits for every voter's store to be durable, and a voter begins a sync when it applies one. The report stops at what the Raft log has. A
milestone that follows a sync of the store counts that as saved.

**Test.** `TestNoWaiverIsGrantedBeforeEveryVoterHasSavedIt` and `TestTheMilestonesFileHasAChangeOfMembersThatTheRaftLogLacks`, in `internal/primary`, and
`TestAVoterDoesNotCallSavedWhatItHasOnlyApplied`, in `internal/primary/room`.

**Cost.** A change of waivers syncs each voter's store. Under writes its grant may wait for one more `sync_interval`, as it already did for the followers.
