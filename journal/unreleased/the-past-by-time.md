# Reading the past by time

*This describes [work that was never released](README.md), and not the product.*

**Problem.** `AS OF` a time gave the nearest thing wherever the log had no answer: the head for a time in the future or one that a
replica had not reached, the state after a resync if the branch had been put back within it, and the dates of first parents before the
log or the branch began. After a fast-forward, those dates name commits that the branch never held then.

**Choice.** Only the log answers, and all else is refused. The dates of commits are gone as a fallback, although Dolt goes by them,
since nothing in a result showed which of the two meanings it had. `dolt_log` still finds a commit by its date.

**Knowing that a time was reached: the first try was wrong.** It took a proof of freshness that began after the time as enough. But an
entry is timed when its voter proposes it, and may land seconds later. The storm read a time before such an entry had landed, and so got
other rows than the same query gave later: 7 of 354 reads around elections on an overloaded machine, and 2 of 1,957 under a slow leader.

These were weighed, and not measured:

| Way | Against it |
|---|---|
| Refuse the last N seconds | no N bounds a pause, and it trusts the clocks |
| The leader times an entry as it appends it | a new leader with a slow clock still goes below what the old one's proofs had promised, unless that is in the log too |
| A closed time in each proof | every quiet group would write to its Raft log twice a second for one rare kind of query |
| An empty entry that closes a time | it would survive any promotion, but readers would make positions and events |
| **A clock in the replicated state, closed on demand** | a recent time costs a call up the tree, and on a quiet log one commit. This was built |

The time of the proposal, raised above the closed time when it is applied, still lies between submission and confirmation. So nothing
is gained by timing at the leader, and commands keep their format. The first order that closes a time also switches the rule on, at one
index for all voters, which is what lets a rolling upgrade make the same entries.

A clock that only rises keeps any jump ahead. Hence the median of the voters' clocks, and the refusal of a time whose next entry seems to
lie in the future. A resync is timed by the node's own clock, but never before the snapshot's last entry.

**What is left.** A follower does not know the closed time. If it is promoted with a clock that is slower than the outage was long, the new
epoch's times follow its last entry, and may fall on times that the old group had closed. And the exact date of a commit means that
commit, which a query of that very millisecond shows only once it has landed.
