# The simulator, and whether it can fail

This is the first simulator. [The present one](the-simulator-runs-the-real-follower.md) also runs the code that moves data.

**Problem.** The three failures that matter (a delete racing a re-create behind a lagging relay, pruning under an absent follower, a
cycle) need rare orderings, and days of time.

**Choice.** The follower's decisions are a state machine with no I/O or clock, and the roster is another. The simulator runs them, with
the real log and the **real store** on a disk in memory, in one goroutine from a seed. A model of the store would have been quicker, but
collection is where "nothing needed is pruned" is kept or broken, and a model would have tested only itself. The price is small: a seed
of a few simulated minutes takes about 0.3 s.

What it does not run is the code that moves bytes over sockets; it has its own fifty lines for that. The primary is one reliable log
behind several voters, since the Raft group has a simulation of its own.

The hold is checked by a second opinion that works in true time from the reports that reached a leader, not by asking the roster.

## Planted bugs

It passed its first 1,500 seeds, which proved nothing. So `test/planted` builds the product with one bug at a time, through the
compiler's overlay, and demands a failure from the simulator and from the fault tests, which judge what real SQL clients saw.

| Bug | Seeds of 100 that fail | The simulator's first complaint | The fault tests |
|---|--:|---|---|
| Ignore the hold | 98 | the floor rose past a replica that had been stuck for only 11 s | status never names who holds the floor |
| Merge a snapshot | 23 | a relay shows a branch that the primary did not have at that position | a resynced replica answers for a deleted branch |
| Skip the child check | 100 | a replica cannot read all that it shows | a query fails on a missing chunk |
| Apply a duplicate | 89 | a relay applied entry 58 at position 58 | the history checker: 12 reads went backwards, and one showed a deleted branch |
| Answer before the first proof | 98 | a replica shows position 14 after it showed 17 | the history checker: 17 reads went backwards |
| Reuse an incarnation | 100 | entry 4 brings back incarnation 1 | the history checker: 90 violations of "deleted stays deleted" |
| Pass on an old proof | 98 | a read of the latest at 17, after 22 was confirmed | the history checker: 44 `latest` reads were old |
| Collect what only the log reaches | 94 | a relay cannot copy what its upstream's log reaches | a returning replica never catches up |

Two of them had to be planted twice. The follower and the log each refuse a duplicate, and the decoder refuses a create whose
incarnation is not its own position.

One was missed at first. I aimed the duplicate at the test of a lagging relay, and that passed: over TCP an entry arrives twice only when a
follower switches away from a link that still has entries in flight, and there the lag is above the relay, not below it. The random
faults, which slow any link, caught it.

## Long runs

At commit 6a1b354, with no violation:

| Run | Steps | What happened in it | Time |
|---|--:|---|---|
| 10,000 seeds | 532 million | 3.9 million entries, 315,000 faults, 17,310 resyncs, 1.0 million fetches by hash, 7,174 nodes that named a cycle | 311 s on 12 cores |
| Four days, 7 followers | 41 million | 3,387 entries, 5 resyncs | 32 s |
| 1,000 replicas and 40 relays, ten minutes | 11 million | 364 entries, 2,900 faults | 49 s |

The simulator found no broken promise in the followers. The bugs that were found in them came from real sockets and from reading:
see [fault-testing.md](fault-testing.md) and [core-review.md](core-review.md). Most were in the code that it does not run.
