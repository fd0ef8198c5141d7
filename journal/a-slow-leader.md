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

## The first trials

These figures are from [the tree in which this was first built](unreleased/README.md).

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

Moving the lead cannot help five voters in a ring, where none reaches all the others. A voter that reaches a majority does reach a member of the
leader's, so one voter in between is always enough for Raft's messages. Detours alone would leave shipments and the queue of a contested branch
without a way, so the lead moves too where that helps. A detour is worked out afresh at each tick and keeps no state. It needs the direct link to
be 500 ms worse than twice the way round, so that a busy link is not left for one that merely looks idle. That was not enough: see
[clogged links](clogged-links.md).

The simulation ends each seed with a fault that lasts, and demands service. Taking out the takeover, the detours or the handover is found within
seven seeds. With the first two out, all ten cases of slow and cut links in `test/faults/lasting_test.go` that need them fail.

## Corner cases

### When the lead moves, and when messages go round

The other voters stand for election in turn, 150 ms apart, as soon as the leader's connection breaks, or after 500 ms of
silence. A candidate first asks whether it would win, so one that is merely cut off or slow disturbs nobody. A leader
also gives way when its own delay, as for want of CPU, is twice another voter's and 40 ms more, when its Raft log has been stuck for 2 s, when it has spent 2 s on entries that another voter applied
much sooner, or when the others cannot get a write's chunks from it. While its own disk hangs, it does so only if a majority without it can save.

Every voter times its links to the others five times a second, and tells them what it found.

| Links | What happens |
|---|---|
| The leader's take twice as long as another voter's would, and 200 ms more, for 2 s | That voter sends the others as many bytes as the leader's links have carried. If that is quick, it stands for election. So the lead stays when all links are slow. One large entry gives the leader a second for each MiB, unless it is seen to arrive at a rate at which it needs over 5 s |
| The leader's hold everything up for 1 s, more than their bytes explain, as when they drop large packets | The same, at once. While one of the leader's links is late, the others are timed with 2 kB |
| One is cut, or four times slower than the way round | Raft's messages go by way of a third member, and so do a voter's requests to the leader's queue, and a copy of its followers' reports. A voter that reaches no majority directly has the leader, or the voter in between, pass on its big commits. Writes that were waiting on that link are sent again that way. All else keeps to the direct link. A voter whose link to the leader is cut offers no route to followers |
| A voter reaches more of the group than the leader does, for 4 s | It asks the leader to hand over |
| An operator runs `voter lead`, or stops the leader | For `voter lead` it first lets its open read rounds end. The leader holds new writes back until the heir has its whole log, and the voters then send them to the heir |
| One has a queue that is 3 s old | The queue is dropped, and what still matters is sent again |
