# Running a write during its read barrier

**Problem.** The median confirmation had risen to 4.8 ms at full size, against a target of 2.8. One millisecond was a bug: asking for
`@@relaychain_last_write` missed the fast path. Of the rest, 0.6 ms was the read barrier, in which a voter hears from a majority before a
transaction may read. [An earlier trial](direct-updates.md#not-built) had put that at 0.25 to 0.35 ms on a small cluster.

## Options

| Option | Verdict |
|---|---|
| Tie the write to the leader's term, and use a barrier only if no entry results | Not built. It helps only at the leader. Every way to land a commit would have to carry the term, and a voter that is cut off would say "unknown" where it says "safe to try again" |
| **Begin the barrier, and plan and run the statement meanwhile** | Taken. The barrier is shorter than that work among voters that are close, so it hides as well. It works on any voter, and no command changes |

The view is the latest if the voter is still at its position when the barrier ends. Nothing is proposed and no result is given before that. Otherwise the
statement runs again, as it does after a clash. A voter tries this only while it has no entries to apply, so a busy group does not run statements twice.
`TestAWriteOnALaggingVoterSeesWhatWasConfirmedBeforeIt` makes every such view a stale one, and fails if the comparison is left out.

## Result

These are alternating runs of `bench --relays 1 --replicas 2 --data 20MB --branches 500 --queries 100 --changes 50/s --duration 12s`, with three voters and
600 changes each. The machine had 32 cores and a load of 70 to 120. In the third round it was starved, and those figures say nothing.

| Confirmation, median and p99 in ms | First | Second | Third |
|---|---|---|---|
| `5677a85` | 2.94, 8.0 | 2.72, 6.6 | 27.1, 615 |
| With the fast path mended | 2.73, 8.1 | 2.75, 36.3 | 4.55, 199 |
| And the barrier hidden | 2.50, 5.6 | 2.43, 6.8 | 3.03, 12.3 |

So hiding the barrier saves 0.2 to 0.3 ms here. The full size was not measured.

## What was left

A profile of the leader at 200 changes a second is flat: 1.8 ms of CPU a change, a fifth of it in system calls.

| Part | ms a change | Why it stays |
|---|--:|---|
| Binding and analysing, which a cache of plans would save | 0.14 | It now overlaps the barrier, so a cache would only uncover that |
| `bundle.Pack` | 0.09 | Most is reading the bases and making the deltas. Its own overhead did not show |
| Unpacking and hashing the origin's own bundle | 0.04 | It runs while the Raft log is synced, and it checks the bytes that every other node will get |

Unpacking ahead and the leader's pool of answering goroutines were taken out for a trial of `branch-writes` with 32 writers. It made 407 to 569 commits
a second without them (one run of five did not finish in 40 s) and 312 to 502 with them, but the load was 110 to 280, so that decides nothing. Both stay.
A second trial took out only the pool, at a load of 27 to 35, in four alternating pairs of 15,000 commits. With the pool it made 6,648, 4,885, 3,580 and 4,151
a second, and without it 5,396, 3,989, 5,688 and 3,579. The pool won three pairs of four, but the noise is larger than the difference.
