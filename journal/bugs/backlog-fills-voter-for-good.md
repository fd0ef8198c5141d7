# A backlog of scattered updates fills a voter's disk for good

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of small disks, at 49fb151c.

**How it showed.** A voter with 120 MB returned to 400 updates, and used every block. It stayed stale after the branch was deleted. Restarted, it hung and ignored SIGTERM.

**Cause.** Its credit counted the bytes of entries, but a patch stores about 50 times as much. The replay at a start could not be stopped.

**Fix.** The chunks that each entry makes are charged to an allowance (`primary/room/allowance.go`): in the Raft log, in a spool and at a start. A voter that has spent it waits, and takes a snapshot once that would fit.
A start can be cancelled, and leases what the rest of its log needs. A delete may use the margin only if its chunks are few, however small its patch.

**Test.** `TestABacklogOfPatchesDoesNotFillAVoterForGood` in `test/faults`; the seeded `TestABacklogTakesOnlyTheRoomThatTheGroupNeeds` in `internal/primary/room`.

**Cost.** A voter that starts inside its margin waits 1.5 s to learn whether the group needs it.
