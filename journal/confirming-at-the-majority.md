# Confirming at the majority

**Problem.** With syncs of 0.5 s at the leader, an independent, model-run test measured a p99 of 3.1 s to the last replica, though the other two disks were a
majority. With syncs of 3 s a voter refused all requests. With `AsyncStorageWrites` the Raft library gives out a committed entry only once it has been told that
the entry is in local storage, and a write on a shared branch then waits for about four syncs.

## Options

| Option | Verdict |
|---|---|
| Move the lead sooner | The slow voter still answers its own clients late |
| Fork the library, so that `applyUnstableEntries` is true | An experiment gave 58 ms for syncs of 0.5 s, and 4 s for those of 3 s. A fork to maintain |
| **Tell the library at once that the entries are stored** | Chosen. Its `Storage` is our log in memory, which has them |

In the source of v3.7.0, `MsgStorageAppendResp` only calls `stableTo`, which moves entries from the library's buffer to `Storage` and lets them be applied. Every
promise is a message of its own: votes, and acknowledgements, the leader's to itself included. Those still wait for the sync.

**That alone leaves a slow voter behind.** It dropped all entries once a write had taken 2 s. A leader sends at most 1,024 appends that are not acknowledged, and a
new leader only one. So a voter whose disk takes over a tick now acknowledges at once the entries that it knows to be committed. That can commit nothing, and the
leader already copes with a follower that has forgotten what it acknowledged. Refusals go at once too.

## What may now be ahead of the Raft log

| What | Why that is safe |
|---|---|
| The store | A start finds a log that ends before the store, or disagrees with it, and drops the log, as after a snapshot. All that it had acknowledged is then in the store, or can never be committed |
| The milestone in memory | Its entry is on a majority's disks, so any majority can elect a leader that has it. It also records how far the disk was, and only a disk behind that is called old |
| The milestone's file | It never is: it records what was both applied and saved |

Whatever took "applied" to mean "on this disk too" now asks for both: compaction, the bound of 256 MiB on the backlog, the room for entries, and the check that a
change of members leaves the data on a majority. [Three more places](bugs/applied-is-taken-for-saved.md) were missed at first.

A write is thus no longer sure to be on the disk of the voter that confirmed it. The promotion of that voter alone, after a crash, may lack it, as that of any other could before.

## Wrong guesses

- A disk that fails is not just a very slow one. Two tests showed a voter that went on, ready, on a full disk. It now takes no entries from the first failure on.
- With two slow disks of five, the leader handed over to the other slow one, and a write took 0.7 s. Pulses now rank the heirs by their delays.

## Measured

Real processes on three cores, 100 writes a second to one branch through all three voters, 80 ms between regions. The figure is the p99 to the last replica.

| The leader's syncs | da4e7e51, data in memory | Now, in memory | Now, on a disk | The same, earlier, with the disk shared with builds |
|---|--:|--:|--:|--:|
| Not delayed | | 61 ms | 54 ms | |
| 0.5 s | 3.2 s | 59 and 60 ms | 58 ms | 120 ms |
| 3 s | 11 s, and 328 writes failed | 61 and 61 ms | 57 ms | 165 ms |

Each figure is one run of 15 s. The last column had no control, so it is not shown that the builds were its cause.

In the simulator of the real primaries the slowest write is under 100 ms, and no read is refused, with a minority's syncs at up to 4 s. `TestSimulationWithSlowDisks`
adds slow disks to all other faults, and checks that some starts find the state machine ahead of the log.

## What still waits for one disk

- A commit that is too big for the Raft log waits until the leader has synced its chunks, and a voter that has to pull chunks syncs them before it applies.
- A store applies nothing while 32 MB of it are unsaved.
- Applying a change of members syncs the store and the milestone's file, and one of waivers that file. During a `voter replace` beside syncs of 1 s, the slow voter refused
  30 of its own clients' 57 writes, while the p99 of those at the leader was 26 ms (one run).

## Corner cases

### Reads, and writes that are still being saved

Every read and every proof passes a **read barrier**. The voter asks the leader for its latest position, and the leader
first hears from a majority that it still leads. Of three voters, it and the one that asks are that majority. Then the voter waits until it has applied that far. Callers that arrive
together share the round trip. No lease or clock is trusted, so a paused leader that wakes up deposed answers no read, and confirms no write. A
read fails after 5 s without a majority.

A write has its time from when the leader takes it, before a majority has saved it. A read that missed it meanwhile would
contradict `AS OF` the time of that read. So the leader's answer also names the writes that it has yet to commit:

| Read | Waits for |
|---|---|
| `latest`, on any node | all of them, for 5 s; then it gets error 1297 |
| Any other at a voter, unless it has its own bound on staleness | those that are 0.2 s old, for 5 s; then it and later reads go on without them |
| A proof | all of them, for 0.2 s; then it says that one is **pending**, and a `latest` read asks a voter to wait longer |
| `AS OF` a time with no later entry in the log | all of them, unless the node has asked since that time. It fails if no voter is in reach for 5 s, or answers within 10 s. An answer that comes later serves the next read |

A voter offers itself to followers only while it knows a leader and has passed such a check in the last 3 s.
