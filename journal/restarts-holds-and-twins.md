# What a restart may and may not do

## A start is no progress

**Problem.** A join made a fresh member, with a fresh hold, so a follower that crashed in a loop kept the floor down for ever.

Carrying the hold over the join was not enough. A join pins the member at the floor, so its first report looked like a rise. And a first copy
begins again at each start, so its count of bytes rose every time. The roster now keeps two marks across starts: the highest position, and the
most bytes that one attempt has copied since. Only passing one of them, or reaching the head, renews the hold.

The count of bytes had to change its meaning. It ran from the start of the process, so a node that had once copied 2 TB and was then wiped would have got no
credit for the next 2 TB. It now runs from the last change of the durable position. I missed one case at first: a relay that fills in its log
while it is at the head. Being at the head now clears the mark.

The price: a node with an old disk renews nothing while it replays what it once had. Counting that would let a node that is restored from
the same copy at each start hold the floor for ever.

## No length of time proves that a process is alive

**Problem.** On real machines 7 of 551 starts raised a false `duplicate_identity`. It had been patched twice by waiting longer. The simulator
never runs two processes under one name, so it now fails on any talk of a duplicate. That alone found nothing in 100 seeds. With bursts of restarts
over links of changing delay, 12 of 200 seeds failed, all at the leader.

There were two faults:

- **A dead process's late join took the name from its successor,** since a start in the same directory is let in at once. Starts in one directory
  are now ordered by the machine's uptime. An earlier one is not refused for good, only treated like a process elsewhere, as a container may have an uptime of its own.
- **Both sides inferred life from timing.** Any limit fails behind a link that lags by more. Now the leader names the refused process's random
  instance in the routes, and the holder repeats it, which it can do only if it ran after the other began. The refused process is then told, and says so in
  its next join, which shows the leader that it too is alive. The follower's timer and the leader's spans are gone.

## Corner cases

### One process for each name

A name belongs to the process that joined last, until that process says goodbye or has been silent for 3 s. A later
start in the same data directory, on the same boot of a machine, takes the name over at once. Any other process waits,
and the leader announces it in the routes; a replica hears only of its own name. If the holder of the name repeats that announcement in a report, the two must
have run at the same time. Only then is there a `duplicate_identity`. So a restart never causes one, however late the
dead process's messages arrive.

### Joins and reports

At each start, before it copies anything, a follower joins. The primary gives it a **start number**, which tells its
reports from those of earlier starts, and holds the floor for it. Joins that come together share one Raft command, up to 256. Every second it sends a **report** with its durable
position. Relays pass each report on once, and do not merge the reports of different nodes. The primary publishes the
**floor**: the lowest position of any member whose hold has not run out, and never nearer the head than `min_history`.
