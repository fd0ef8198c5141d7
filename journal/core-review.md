# Reading the replication core for what the simulators cannot reach

The simulators drive the cores without sockets, and the fault tests run for seconds on loopback. So the packages from
`ledger` to `node` were read once more, by a model that had written none of them, for faults at the seams, at the limits
and on slow links. Each finding below has a test that failed before its fix. Times are from a busy machine.

## Found and fixed

| Fault | How it showed | Fix |
|---|---|---|
| `errors.Is` matched any sentinel in a peer's error text. A voter ends on `ErrCorrupt` and sets its data and Raft log aside, so copying from a damaged voter would have emptied a sound one. | A pull from a damaged store failed with `ErrCorrupt` | A service lists the errors that cross; no other does |
| Two nodes with the same damaged chunk asked each other for it. Each request had a fresh timeout and made the next. | 894 repairs in 2.5 s for one read, and the sound third node was never the answer | A node refuses a voter or relay that asks for a chunk which it is already repairing for one |
| A follower reads no entries while it fetches a big commit. After 5 minutes of a full socket its upstream hung up, which cancelled the fetch, and the next try began from nothing. | A send to a peer that spoke every 20 ms timed out | Hearing from a peer renews the deadline of a stalled send |
| One broken or stalled connection out of 16 threw away a whole first copy. | A pull through a link that breaks every 700 kB failed | A worker redials for as long as the pull had been running, up to 5 minutes |
| A join costs three round trips a hop and had 5 s, so a node far enough away could never start. | A join of 5.5 s was still failing after a minute | The timeout doubles, up to 40 s |
| The leader enrolled a follower again, from its last report, after that had become a voter. It held the floor for a whole hold, and a voter cannot be forgotten. | The floor stayed at 1 | The tracker drops voters, and the state machine ignores their progress |
| A relay sent up to 1,024 reports of any size in a frame of at most 4 MiB. One replica could break its relay's link at will. | 1,000 reports of 6 kB did not arrive | 15 KiB a report, 256 a frame, one from a replica; a node shortens its own |
| A replica could take all 8,192 connections of a voter, each with requests of 4 MiB. | No refusal | 256 connections and 64 KiB |
| A forgotten node kept its open chunk and snapshot connections, for up to a week. | Still open after 30 s | The server asks again about its callers every second |
| Every reader of the log decoded its own copy of a huge entry: each follower of a relay, and the leader for each report from just before it. | Two reads gave two copies | Readers share entries of over 2 MiB, through a weak pointer |
| Empty chunks and the bases of deltas did not count towards a cargo's limit. | 80 MB of bases were accepted from 20 small deltas | Both count |

A fixed number of retries for a pull was rejected on paper: a paused upstream costs 10 s a try, which the live path cannot
afford and a day-long copy should. Tying the patience to the work that would be lost serves both.

## Read and found sound

- Collection against leases, staging, `Replace` and `Prepend`: each writer spares what it builds on or holds off sweeps.
  A snapshot's pin outlives its borrowers. Views and leases are released on the error paths that were read.
- Wake-ups: the feeder and the waiting reads take the channel before they look at the head. `Run` and `Serve` wait for
  the goroutines that use the store.
- Proofs across a restart, a lost start number and a snapshot. Roles on each service, and the group's notes.
- CBOR's default of 131,072 elements is above every list that is sent; refs and changes do not travel as CBOR.
- One entry of 1,000,000 creates and one of as many deletes pass through Raft (5.6 s and 4.4 s), two hops of links, a
  snapshot and a backfill. The tests take `-refs 1000000`.
- The 15 fuzzers ran for 15 s each on 4 workers. The one failure was in a test, which compared names that the SQL parser
  prints rune by rune. Frames, a snapshot's refs, and messages up and down a link had no fuzzer, and now do.

## Left as it is

All but the first are from reading, and have no test. Two more were fixed later: [a false report](seals.md) could stop the primary,
and [a loop of crashes](restarts-holds-and-twins.md) could hold the log.

- The Raft term rose by three during each of those two entries. The likely cause is that a leader hands over after 2 s in
  one apply. Both writes succeeded.
- A follower still applies entries and rules from a forgotten relay that it dials. Ignoring them would keep a follower with
  one upstream from hearing that the relay was readmitted.
- A node that slept through two promotions and is below the floor is resynced, not stopped, if it forked at the first:
  a head names only its latest epoch.
- A backfill's server holds 64 records at a time, whatever their size. A relay's 4 MiB of CBOR can decode to about 50 times that.

## The voter, after it was split into parts

The package was read again for the order of its locks, lost wake-ups and wedges, and run under the race detector. No fault of those kinds was found.
These were, and each now has a test.

| Fault | Fix |
|---|---|
| After an election, a voter's new commands overtook those that still waited to learn their fate in the old term. A chained write then met a conflict, as did all after it. SQL tries again, so it cost only time. With the leader stopped during a chain of 500, 7 runs of 8 failed | A command is sent in a term only after the one before it. 96 runs of 96 passed. A lost frame can still reorder them, which is safe |
| A voter that had called the old log lost went on saying so while it copied that log from a voter that had come back, and might wait 30 s before it asked. Its followers are resynced after 15 s | A voter that comes in touch is asked at once, and the loss is taken back meanwhile. Taking it back at every retry would have restarted the followers' 15 s each time |
| `wait --whole` passed a wiped voter unless its last report said "copying". In an idle cluster, its report from before the wipe said that it had everything | Each voter must report during the wait. Passing over voters that are down would be kinder to scripts, but a wiped voter looks down when it has just started |
| When a promotion had deleted a database's recorded default branch, the next delete of any branch made `main` the default, and the next new branch would have become it | The record stays until a user chooses, and the error says how |

A default branch that was never recorded, and that a promotion deletes, still gives way to the next by rank. The promotion's plan lists the deleted ref.
