# A slow leader, and a link that is cut

## The problem

Raft replaces a leader that is silent, and no other. With links that grew late by degrees, both sound voters refused
everything from 1.5 s on, and no election came. A voter that was cut from the leader alone refused all reads, though it
reached a majority.

## Who judges

| Option | Why not, or why |
|---|---|
| A limit on the leader's round trip | No number fits both a rack and two continents, and when all are slow the lead goes round for ever |
| The leader times its links and hands over | The handover crosses the slow links, and Raft gives it up after 2 s |
| The leader steps down when nothing has committed for 6 s | One entry that needs longer on every link would unseat each leader in turn, and never land |
| **Every voter times every link, and a follower compares itself with the leader** | It needs nothing from the slow links but a late pulse |

Safety rests on none of this: a takeover is an ordinary election, and no read trusts a lease. A cut link is another
matter than a slow one. That leader is quick, so it is asked to hand over, and no entry is lost.

## Narrow links

The leader's links carry the writes and the others' are idle, so when all are equally narrow the leader always looks
worst. So a candidate first sends the others as many bytes as the leader's links have carried, and stands only if that
is quick. `TestTheLeadStaysWhenAllAreSlow` has no election with this trial, and some in every seed without it. One large
entry gives the leader a second for each MiB, [unless it is seen to crawl](bugs/slow-leader-refuses-reads.md).

A narrow link must not be given a copy of what still waits in its queue. Raft repeats a probe of up to 1 MiB at each
answer to a heartbeat, and each read asks for a heartbeat. So a repeated probe is empty, a proposal waits for its link's
delay before it is sent again, and a link drops a queue that is 3 s old.

## A leader that is short of CPU

With 10 ms of a core in each 100, a leader kept the lead, and the p99 to the last replica was 0.5 to 1.0 s. A leader that hangs costs 0.09 s. Its echoes were late by less
than the 200 ms that the rule for links allows, and a smaller slack would unseat leaders for their own load on narrow links.

So it goes by the rule for all slow nodes. Each voter measures how late its goroutines wake, and publishes the recent worst in its pulses. A leader hands over once its own
delay has exceeded twice an heir's for five ticks, by 40 ms or by what the heir's links or disk would cost. The worst fades by half in 4.4 s, which is the probation: if the lead itself
starves its holder, it moves about 12 times a minute. No timer could go for this, since the others judge links, a disk that hangs, or one long job.

On real processes, with 200 writes a second at the other voters for a minute, the p99 was then 63 and 127 ms, against 693 ms at da4e7e51 (one run).
With 5 ms in each 100 it was 314 ms (one run), and the worst 683 ms.

Honest load did not move the lead. An independent, model-run test saturated three cores with 256 to 1,000 writers, at the leader or at all voters, with the cores shared or one for each voter:
no handover in five runs of 20 to 40 s. Beside 24 spinning processes, which starved all voters alike, there was one in 35 s, and it gained nothing.

A disk's delay is left out of the leader's own, since [no small write waits for it.](confirming-at-the-majority.md) Writes that clients send to the starved voter itself stay slow.

## Going round

Moving the lead cannot help five voters in a ring, where none reaches all the others. A voter that reaches a majority
does reach a member of the leader's, so one member in between is always enough for Raft's messages. A change of route
reorders appends, so the direct link must be four times worse than the way round at its recent worst.

Chunks, snapshots, turns and followers' reports take no detour. A snapshot from the voter in between could be older than
the one who asks. So the lead moves too where that helps, and meanwhile a voter whose link to the leader is cut offers no
route to followers. A link that is only late must not count for that: see
[the late link](bugs/late-link-starves-followers.md).

## What the tests catch

The simulation in `internal/primary/consensus` has slow and cut links among its faults. It ends each seed with one that
lasts, and demands service. It must catch three planted bugs: no takeover, no detour and no handover.
