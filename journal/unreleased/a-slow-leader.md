# A slow leader, and a link that is cut

*This describes [work that was never released](README.md), and not the product.*

## The problem

Raft replaces a leader that is silent, and no other. In the long storm a leader's links were 400 ms late and capped at 100 KiB a second, and a
sound voter refused three reads. With links that grew late by degrees, both sound voters refused everything from 1.5 s on, and no election came.
A voter that was cut from the leader alone refused all reads, though it reached a majority.

## Who judges

| Option | Why not, or why |
|---|---|
| A limit on the leader's round trip | No number fits both a rack and two continents, and when all are slow the lead goes round for ever. Not built |
| The leader times its links and hands over | The handover crosses the slow links, and Raft gives it up after 2 s. Not built |
| **Every voter times every link, and a follower compares itself with the leader** | It needs nothing from the slow links but a late pulse |

A cut link is another matter: that leader is quick, so it is asked to hand over, and no entry is lost.

## Narrow links

The leader's links carry the writes and the others' are idle, so when all are equally narrow the leader always looks worst. The numbers are
elections in one simulated minute, with every link at 100 KiB a second and a writer of 50 KiB commands on each voter.

| Rule | Elections |
|---|---|
| Compare round trips | 9 to 16, in six seeds |
| The candidate first sends the bytes that the leader has not committed | 4 in the first seed, with writers that paused less. Proposals that are sent again also fill a link, and are in no log |
| **It also sends what the busiest link carried while the leader was slow** | 0 in all six, with either kind of writer |

A growing pause between takeovers was not built. It only slows the flapping, and it delays the cure when one leader after another goes bad.

At first the leader had to be slow for 2 s without a break, and a deposed leader stood again as soon as any other voter. With real processes, a
cap of 100 KiB a second and one writer of 200 kB commits, that took 12.7 s and two takeovers. Such a link drains between two commits. Counting
slow ticks up and quick ticks down, and letting the others stand first, made it 4.6 to 6.5 s and one takeover. Links that grow 50 ms later every
200 ms, each way, lose the lead after about 3.5 s, with three voters or five, and no read is refused on the others.

## Going round

Moving the lead cannot help five voters in a ring, where none reaches all the others. A voter that reaches a majority does reach a member of the
leader's, so one voter in between is always enough for Raft's messages. Detours alone would leave shipments and the queue of a contested branch
without a way, so the lead moves too where that helps. A detour is worked out afresh at each tick and keeps no state. It needs the direct link to
be 500 ms worse than twice the way round, so that a busy link is not left for one that merely looks idle. That was not enough: see
[clogged links](clogged-links.md).

## What the tests catch

The simulation ends each seed with a fault that lasts, and demands service. Taking out the takeover, the detours or the handover is found within
seven seeds. With the first two out, all ten cases of slow and cut links in `test/faults/lasting_test.go` that need them fail.
