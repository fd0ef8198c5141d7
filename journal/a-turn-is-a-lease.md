# A turn is a lease

## The problem

Whoever held a branch's turn kept it until their write ended, whatever they waited for, and two loops tried again for ever. Once
[nothing rests on a turn](one-check-before-a-commit.md), it can be taken away at any time. The question is when.

## Options

Only the last was built.

- **A deadline for every turn.** A 4 s `UPDATE` of a table with a hot row would then never land.
- **A heartbeat from the holder's loops.** Sorts, merges and `SLEEP` would each need one, and a forgotten one would starve a sound write.
- **A deadline for each kind of wait,** kept by whoever can see that wait.

| The holder | Loses its turn | Kept by |
|---|---|---|
| may not write the branch | after 1.5 s | the voter (`sql/vcs/leases.go`) |
| reads chunks through | after 1.5 s of such waits in all | the follower |
| uploads | after 2 s of waiting for frames | the voter (`replication/uplink/serve.go`) |
| ships a big commit to the other voters | once, after 1.5 s and 1 s more for each 16 MiB | the voter |
| lacks what the voter had 2 s ago | at once: it gets none | the voter, by its own clock |
| has a stuck disk | at its next ping | the follower tells the voter |
| computes, and may write | never | |

A deadline alone is not enough, since a writer waits for all deadlines ahead of it: twelve sessions made 22 s. So the holders of one follower, of
[one voter that does not lead](bugs/hung-voters-turns-add-up.md), or of one user who may not write, wait in a lane of their own, and only the first is in the branch's queue.

A lagging follower's write is not refused, since it would land on a quiet branch. It goes on without a turn, and gets 1297 once it has lost.

A lost turn must not mean that the write can never land. The voter keeps a cargo of 256 KiB or more until the statement ends, so the next try brings
only its new chunks. A draft that will need the turn catches up and sends its chunks before it takes that.

All further tries and runs pass one count (`sql/vcs/losses.go`). A transaction gets 1213 at its fifth loss if its lost tries have held turns for 4 s, and
else at its thousandth.

## Numbers

The longest wait of a small writer, in one run of each bug's script on three busy cores. The figures before are those of the bugs' reports.

| Beside | Before | After |
|---|--:|--:|
| [an `ALTER TABLE` behind 10 Mbit/s](bugs/alter-at-follower-stops-writers.md) | 14 s | 0.3 s |
| [a merge at a follower without data](bugs/cold-merge-at-follower-stops-writers.md) | 9 to 13 s | 1.6 s |
| [twelve sessions that lag](bugs/lagging-follower-starves-branch.md) | 22 s | under 0.1 s |
| [a follower's hung disk](bugs/stuck-follower-keeps-turn.md) | until it thawed | 2.6 s |
| [an `UPDATE` and pushes](bugs/pushes-starve-update.md) | 84 s | 2.5 s |

## What it costs, and leaves

- A write that needs more than its deadline each time, on rows that keep changing, now fails where it used to stop the others. One that makes new
  values in each run, as by `UUID()`, gains nothing from the kept cargo.
- A voter's deadline for shipping grows with the commit, since packing and sending overlap and cannot be timed apart. A fixed one would fail
  a large `UPDATE ... SET at = NOW()` on a sound cluster. At first it held for every try, and then
  [slow disks failed such a write](bugs/slow-syncs-fail-big-update.md). So one with new values in each run keeps its turn for its second shipment.
- Several sick followers, or users, each add their deadline to a writer's wait.
