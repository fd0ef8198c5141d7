# Clogged links between voters

*The figures and commits are from [the tree in which this was first built](unreleased/README.md). [Its rules for probes and queues](a-slow-leader.md#narrow-links) are in the product.*

## The problem

The storm on real packets, on two cores beside four busy loops, stood still in three runs of three. The leader's heartbeats passed and reads were
answered, but nothing committed for up to two minutes. Its links for entries moved 100 to 300 kB a second, with long queues behind them.

After a loss Raft probes a follower with up to 1 MiB of entries, and repeats that probe at every answer to a heartbeat. Every read asks for a
heartbeat. So a link that needs seconds for one probe was given hundreds, and its queue held 4,096. The first guess was the new detours. They made it
worse, but the simulation stands still with three voters and no detour at all, and `9cc68fa` has the same probes. Which of the two changes, the
detours or the storm's larger workload, first brought it out was not measured.

## What was tried

The numbers are commands confirmed in one simulated minute, of at most 120. Every link carries 100 KiB a second, each of three or five voters writes
50 KiB commands and reads, and the leader's links lose messages four times in the first 12 s. There are six seeds.

| Rules | Confirmed | Longest queue at the end |
|---|---|---|
| As it was | 9 to 18 | up to 15 minutes |
| A repeated probe is empty, and a proposal waits for its link's delay before it is sent again | 25 to 95 | up to 47 s |
| Also, a link drops a queue that is 3 s old | 21 to 101 | |
| Also, the first hop of a detour counts at its recent worst | 33 to 110 | |
| **Both hops do, and the direct link must be four times worse, not twice** | 97 to 110 | |
| No detours but round cut links | 90 to 110 | |

A change of route reorders appends, so the follower rejects them and all that is under way is sent again. A narrow link looks idle between two writes,
so routes changed all the time and kept the overload alive. Detours only round cut links do as well here, but leave a voter behind one late or narrow
link unable to serve.

With the last rules, putting the full probes back gave 53 to 100 in five seeds. The wait of proposals gains little in this test (86 to 110 without
it). It matters when one voter has many writes pending. At first only the present route counted, and a link that was busy one way was gone round both
ways. A burst was then sent a second time by a detour in 13 seeds of 100. Not sending again a proposal that the voter has seen in the log was built
too, gained nothing, and was not kept.

Dropping a queue does not raise the numbers. It is the bound that holds whatever the senders do: abandoned proposals, a trial's padding and an old
term's appends all go. The whole queue goes, since appends are of no use after a gap. The socket may hold 64 KiB unsent, as it could not be emptied.

## A leader that commits nothing

A takeover needs the links to look slow. If they do not, the leader itself steps down after 6 s in which its next commit came no nearer. It stays if
the followers are what holds the log up, for want of room or during a long pull: a new leader would do no better, and would answer no read until it
had committed an entry. The time doubles with each term that commits nothing, or links that need over 6 s for one message would never deliver it.

## What the copies had hidden

A capped leader under one writer of 200 kB commits had been replaced in 4 to 6 s, but only because copies kept its links full. Without them its links
to a majority are idle for over half the time, and it stayed in 7 runs of 8. A quick tick now takes a quarter of a slow one off the count, and not a
whole one. That leader goes after 12 to 17 s in six runs of six, and the others refuse no read meanwhile.

## On real processes

The starved storm was run three times with these rules, on cores that other programs loaded too. It recovered each time. In the two runs whose records
were kept, the longest time without a confirmed write during the faults was 2.4 s and 2.0 s. It still fails "available" there: a starved voter falls
seconds behind, and refused 5, 14 and 618 of about 30,000 reads.
