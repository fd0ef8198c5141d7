# A relay that refills

*The figures and commits are from [the tree in which this was first built](unreleased/README.md). [The flag](bugs/l5-relay-that-refills.md) is in the product.*

**Problem.** An outside check wiped a relay during imports, on capped links. It and its 40 replicas stayed incomplete for minutes, beside two whole relays. Status
said that no upstream had the commit, and advised a promotion, which would have replaced healthy primaries.

A wiped relay has a snapshot of the refs within a second, and from then on passes every entry and proof on time. So by every test that a follower had, it was sound,
and the replicas came back to it after two seconds. But its one line was full of its own copy. The imports that it fetched for its replicas waited behind that copy,
and it could not store them, so each crossed the line a second time.

| A follower leaves its parent | Outcome |
|---|---|
| when its own fill has stalled for 5 s | Not built. A busy host that unpacks a big commit looks the same, and all replicas would turn to the voters together |
| when another upstream has been whole for some time and the parent has not | Not built. A long import would move the replicas of the slowest relay onto the capped links between regions, which are what made it slow |
| only for chunks, and not for the log | Not built. It needs a second way to find, hold and give back an upstream, beside [borrowing](borrowing-an-upstream.md) |
| **when the parent says that it lacks data from before it became current** | One flag in the route, and no timer. It covers a wipe, a resync, a return after days and a wider `keep` |

A follower with no data stays. In a new region, one copy then crosses the long link for the relay and all its replicas.

In the simulator, with three regions, links of 200 kB/s, 15 MB of data and an import of 375 kB every 6 s:

| | Before | After |
|---|--:|--:|
| Most imports that a replica lacked 6 s after the latest, while the relay took its copy | 7 | 0 |
| Until the relay was whole | 216 s | 126 s |
| Bytes that the relay received | 41 MB | 24 MB |

The line needs 118 s for those 24 MB. With `discover = false` and one upstream, replicas still wait behind the relay's copy.

The first process test passed without the fix: its import came while the replica still had the upstream that it had borrowed during the restart.

## The floor under copies that overlap

The same check started each empty replica before the last had its copy, and the floor never moved. A snapshot opens its gap a moment before it moves the head, and the
fill, woken by the gap, pinned the head that it saw: zero. It now pins the position of the gap that it has listed. A relay's copy includes the history above the floor,
so an empty relay does hold the floor where it is.
