# The simulator runs the real follower

**Problem.** The [first simulator](simulator.md) drove the follower's decisions, and had its own code to move data. It passed 10,000 seeds
while the real copy could fail at its very end. Shipments and reads through then added some 3,000 lines of goroutines, timers and
connections that it could not see.

**Options.** Keeping one goroutine would have meant rewriting `transfer` as a state machine, and `replication`'s applying and filling would
still have been copies. That was not built. The choice was to run `replication.Follower`, `transfer.Exchange` and the cache unchanged inside
`testing/synctest`. It needs two hooks: `Credentials.Connect` in place of TCP and TLS, and `Options.Clock`.

A director delivers one frame, waits until every goroutine is blocked, and checks the node through its real `Read`. As it sees frames and
not TLS, it still loses, doubles and reorders the protocol's messages, and can now corrupt chunks. A goroutine cannot be stopped, so a pause
freezes the node's clock and its sockets; its timers still fire, which a real pause would put off.

## What it cost

| | Before | Now |
|---|---|---|
| Determinism | a seed replayed exactly | a seed fixes the topology and the faults. Go's scheduler, `select` and maps decide the rest. Two failures came again in about 1 run of 10, and 1 of 50 |
| Processor time for a seed | about 0.3 s | about 1.2 s |
| All its tests | 12 s on 32 cores | 69 s on two threads of a busy machine |
| Seeds in CI | 100 | 32, and some 60 scripted runs |
| The large cluster in CI | 1,000 replicas, 5 s | 100 replicas, 6 s. 1,000 did not end in 400 s on a busy machine. They are under `-long`, which has not been run to its end |

The loss of replay hurt less than I feared, because a seed runs in a second, and each failure could be turned into a short test that fails every time.

The clock of `synctest` stands still while a goroutine waits for a mutex. So simulated sockets never block a write, and the two locks that
are held while a window is shut became semaphores. I found that by a hang. A timer for each socket's deadline showed in the profile, so the
director expires deadlines four times a second.

## What it found

Each has a test that failed before its fix. The first 200 random seeds passed with the first five still in place.

| Bug | Found by | Fix |
|---|---|---|
| Two relays that are each other's spare asked each other for a shipment that its origin had dropped, and never became whole | reading, then the case of a corrupted shipment | ask only the best source |
| The bytes of a shipment were no progress, so a slow copy lost its hold | the case of a slow first copy | count them while they fill a gap |
| Every gap that a partial node filled renewed the hold of its oldest transaction, for ever | reading | copies count only while no view needs an earlier position |
| A paused or dead follower kept every new shipment on its relay for ten minutes | seed 478: files left open | a delivery keeps a shipment only while it moves |
| A paused follower stopped its relay's loads for all the others | reading | a load never waits for its caller |
| A relay that passed a shipment on refused its own source's push of it, and the source ended it without a word. The watchdog that should have ended the wait stopped for good if it fired at the instant of a frame | seed 178, in about 1 run of 50 | no refusal while it is wanted; a drop is answered; the watchdog always rearms |
| A record that took over 10 s had its link replaced each time, and never arrived | reading | silence is counted in bytes |
| A relay followed its own follower once that had borrowed a way up, so that one borrowed for ever | seed 22 | relays prefer a route with no borrowed link |

After the fixes 498 of 500 new seeds passed. The other two were the simulator's own fault: it counted entries that an old lag delivered during
the final quiet, where the first simulator counted them when they were sent. It does so again, and both pass.

Fuzzing the frames of both ends of a session and the parts of a shipment, about 100,000 inputs each, found nothing. Nor did the race detector.

## Pruned chunks

The old check excused a missing chunk whenever the floor had passed the read's position, which is exactly what a lost hold causes. Now the
floor must have passed it at a moment when that node's own hold had run out, by the second opinion in true time.

`test/planted` has 13 more bugs for these cases, and the simulator catches all 21. Three needed a second try. A file that was never closed went unnoticed once, probably
because Go's collector closed it, so that bug now keeps the whole shipment. A source that is trusted went
unnoticed while corruption only hit shipments, which have checksums of their own. With a duplicate applied, a relay's feeder spun and the run
hung instead of failing, so that bug is now aimed at a lone replica.

## Corner cases

### What the simulator checks

`internal/verify/sim` runs whole clusters in simulated time, inside Go's `testing/synctest`. Relays and replicas are the
production code from the sockets inwards, transfers and the cache included. Links have a rate and a delay, and can be
cut, reset or made to corrupt chunks. All links into a region can share one capped line, which bursts then overload. The simulator checks the promises after every frame, then heals the cluster and
demands that it converges, that the floor reaches the head, that traffic falls to heartbeats, and that no file,
goroutine or rolled-back chunk is left. Scripted cases cover pruning under long transactions, spoilt caches and spoilt
shipments, and demand that a region is well soon after a burst or the loss of its relay.
