# A voter that repairs a chunk while its links stall hangs for good

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of damaged voters, at 49fb151c.

**How it showed.** One byte was wrong in the chunk that an amended commit built on, and the voter's links then stalled for 25 s. It gave no read or status, and ignored SIGTERM.

**Cause.** The core had each write unpacked under its lock. That read became a repair, which asked for the route, whose lock was held by a task that waited for the core.

**Fix.** Nothing under the core's lock touches the store. `Secure` only looks up what the writer, a link or `Fetch` has prepared, and leases are released after the lock.
The core keeps the preparations of commands that must wait, and a start prepares the log's tail first.

**Test.** `TestAVoterAnswersWhileItRepairsWhatAWriteBuildsOn` in `internal/primary`, for a follower and for a leader.

**Cost.** A write that comes before the one that it builds on is applied takes one more goroutine.
