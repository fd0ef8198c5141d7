# With one voter dead, an orderly restart of the leader under writes stops the group

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core, at adbe729a. 9cc68fa [always stopped](q20-restart-while-one-down.md).

**How it showed.** A leader with a slow disk and a narrow link got SIGTERM during a burst of writes, and was started again. The two
voters elected nobody until the third was back. Nothing was lost.

**Cause.** The [farewell](../a-farewell.md) named the end of the log in memory. It overtook the appends, and the run ended before they were
saved, so its bound named an entry that no voter had.

**Fix.** The farewell waits until the log is saved, for at most 2 s. Its bound is the same as before. Naming only what was already saved
would not be safe: a write that ends after the farewell can still commit an entry, with the absent voter's earlier acknowledgement. A
disk that stalls for longer and never takes the entries counts as a crash.

**Test.** `TestAFarewellWaitsForTheEntriesThatOnlyItsSenderHas` in `internal/primary/consensus`, seen to fail without the fix, and
`TestAFarewellDoesNotWaitForADiskThatHasStalled`. The script passes, and so do 1,500 seeds of clean stops.

**Cost.** A voter's stop waits for up to two writes of its Raft log.
