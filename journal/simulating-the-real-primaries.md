# Simulating the real primaries

**Problem.** The 7,400 lines of `primary` that join Raft to the store ran only on the real clock. The consensus has a simulator with a toy state machine, and
the [simulator of followers](the-simulator-runs-the-real-follower.md) had a stand-in for the voters. So the primaries' tests failed on starved machines, no
failure of theirs could be repeated, and nothing could show that a write is on a majority's disks at the very moment at which it is confirmed. Confirming a write
whatever one voter's disk does needs that proof first.

## The package's own tests

Each body is wrapped in `synctest.Test`, and the rig dials through `faultnet.Memory`. TLS stays. The product gained one hook, `Credentials.DialSocket`. A trial had also
changed `rawio.Uptime`, but the rig has a clock of its own anyway.

| Network | |
|---|---|
| The simulator's sockets | They carry frames and no TLS, and only its director may move them. Not built |
| `net.Pipe` | It has no buffer and takes no time, so a loop of writes would stop the clock. Not built |
| Streams with a delay of 250 µs and a window of 256 kB (chosen) | They pass `nettest.TestConn`, and the existing proxies run over them |

Three tests keep the real clock and real sockets, since simulated time would empty them. One is about the processor time of a huge entry, one about
what waits in a socket's buffer, and one silences voters by holding their mutex.

| The package's tests, on three cores; one run each | Real clock | Simulated |
|---|--:|--:|
| One process: eight at once before, three now | 237 s, and 26 GB | 53 s |
| Ordered runtime, a process for each test | | 36 s |
| Race detector, three at once | not measured | 1,150 s of processor time, and 15 GB |

They passed in 20 orders. Under the race detector they are now bound by the processor, and can no longer starve, so `make race` runs all simulated tests after the
others, on all cores. The whole of CI was not timed for this page.

## Real voters in the simulator

`Scenario.Real` runs `primary.Group` as a node assembles it: a store that flushes by itself, a Raft log whose syncs take time, the milestone's file, and the records
in the machine's memory, which a power loss ends. The truth is every entry that any voter has ever shown. The followers' checks are the same as beside the stand-in. In addition:

- no voter shows another entry at a position, stops, or gives a read that misses what any voter had shown;
- a confirmed write is at its position, a refused one never lands, and none lands twice;
- once healed, the group takes a write at every voter.

**How to see that a write was on a majority's disks.** Reading copies of the disks at each confirmation would tie the check to the formats, and to today's idea of which
file must have the write. So the simulator cuts all power at the moment of a confirmation, and destroys the quickest minority of the disks. A lost write then shows as a
contradiction or a stale read.

| Planted: a voter acknowledges before its sync | Caught |
|---|---|
| Every voter; only the leader; only the others | Each by the scripted cases |
| Every voter, in random runs in which each disk was slowed by chance | First in seed 9 |
| The same, once that fault slowed all disks that survive it, and came three times as often | In 13 of 20 seeds |

**A mutex that is held during a sync stops the clock,** if another goroutine waits for it. Counting such waits as idle would need a changed runtime, and the
tests must also pass under plain `go test`. So three locks became `parallel.SlowLock`: two of the Raft log, and the store's `logStart`. Each of the two places was found by a hang.
The first showed that a voter stopped measuring its room, and pinging, while its Raft log synced a new segment. That lock is now held across no sync.

**What it found,** in about 200 seeds:

| Failure | Whose |
|---|---|
| A read failed at once, beside two sound voters | [The product's](bugs/empty-voter-says-chunks-are-gone.md) |
| A replica held the floor for ever | The simulator's. It lost the one report that carries a replica's certificate, which TCP cannot. Signed reports now travel reliably |
| A voter kept a shipment for ever | The simulator's. Its origin had lost power, and only TCP's keep-alive ends that connection. The simulator now has that for voters |
| A healed group did not answer a write, in the soak's seed 3968057136 | The simulator's. Its last check wrote to a process that was still stopping after a signal. It now waits for that one's successor, and `TestTheLastCheckWaitsForAVoterThatIsStopping` fails without that |
| A replica had no proof for 44 s after the faults, in the soak's seed 1522422158 | The simulator's. A lag of 68 s still held a frame, and its asks behind that. The last checks now wait for such frames |
| A voter had an entry that the truth lacked, once, in the ordinary runtime | The simulator's, by reading: it did not come again. It read a voter's head anew after it had extended the truth, while that voter was applying a batch. No disk had been lost in that run |

**What it cannot show.** Work takes no time, so a starved node is one that is paused for most of the time, and its timers still fire. Only voters have slow disks, and only
their syncs are slow. There are no changes of members, promotions, full disks, wrong wall clocks, datagrams or SQL. Random runs demand service only after the faults.

## Why the stand-in stays

| | Real voters | Stand-in |
|---|---|---|
| Processor time | 5 to 13 s for a minute of faults and about five followers. Raft ticks and pings go on through every quiet hour | Days, and 100 replicas |
| Holds | Checked only while none can have run out, since it is not known which reports reached a leader | A second opinion on every rise of the floor |
| Scripts | Ask for a write | Steer an entry, a shipment or a promotion step by step |

So the stand-in tests followers, and the real voters test the group and its joint with them.
