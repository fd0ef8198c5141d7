# Starved voters

*The figures and commits are from [the tree in which this was first built](unreleased/README.md). Its rule for elections is in the product.*

## The problem

On a machine with a load of 280, the storm's five voters went from term 3 to term 19 in 33 s. Most leaders lasted about a
second, and 27 reads and writes were refused that should not have been.

## The wrong guess

The rules that [replace a slow leader](a-slow-leader.md) or [a stuck one](clogged-links.md) were new, and so were
suspected. But no voter had logged a takeover or a retraction. The simulation then paused all voters at random, or slowed
all their disks, and killed the leader once. With the takeover or the handover taken out, every figure was the same.

Pauses alone cause no elections: a voter counts ticks, and so sees no time pass while it is paused. Slow syncs do.

## The cause

A candidate syncs its term before it asks for votes, and the others sync their votes before they answer. Meanwhile each of
them stood again after 250 to 500 ms. With no leader known yet the pre-vote passed, and the later term deposed the winner
of the earlier one. The wait doubles with every third failure, but any word from a leader resets that.

## What was chosen

A voter does not stand while a vote or a request for votes waits for its own disk. After it has sent or granted one, it
adds two to four of its recent syncs to its wait. Its own disk stands in for the others', since they were all slow together.
A longer fixed wait was not built: it would slow every split vote on quick disks, and still fail on slower ones.

The figures are means of ten seeds, with three or five voters, over the simulated minute after the kill. The wait is the
longest time without a leader that has applied an entry of its term.

| Mean pause | Sync | Terms before | Terms after | Wait before | Wait after |
|---|---|---|---|---|---|
| 100 ms | 1 ms | 1.0 | 1.0 | 0.8 s | 0.8 s |
| 600 ms | 1 ms | 1.4 | 1.4 | 5.4 s | 5.4 s |
| none | 300 ms | 13.3 | 1.4 | 6.9 s | 1.9 s |
| 50 ms | 500 ms | 8.5 | 1.6 | 7.6 s | 3.8 s |
| none | 1 s | 19.5 | 1.5 | 19.7 s | 6.1 s |
| none | 2 s | 18.4 | 7.4 | 28.2 s | 11.8 s |

At 2 s a disk counts as stuck, and a leader gives way by design. The storm's syncs were not timed, so that they were its
cause is inferred from its logs, which have the same skipped terms.
