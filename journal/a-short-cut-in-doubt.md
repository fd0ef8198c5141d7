# A short cut in doubt

## The problem

A node should be on its quickest path 5 s after any trouble's end. But each pause from a path grew with its failures, up to a minute, and
[could outlast its cause](bugs/pause-outlasts-its-trouble.md). [Standbys](standbys.md) had cured that for a link's delay, which an idle link shows.
An idle link does not show its rate. **Only a load tells whether a link can carry it again,** so a node that is to know within 5 s must load the link that often.
And a relay that relies on a narrow short cut every 5 s is late for much of the time.

## The options

| | Back within 5 s | A short cut that stays narrow | |
|---|---|---|---|
| A growing pause, which ends early if the harm went on without the short cut | Not if the load ends in the 2 s that are excused, and never if only the short cut was narrow | delays 8 of 100 long commits | What there was |
| Excuse less, or look back further | Mends the first of those alone | the same | Not built: one more special case |
| A fixed pause | Yes | is relied on again every 4 s | Not built |
| Probes with padding | Yes | delays none | Not built. A probe that is long enough to stand for an import costs more than the records |
| **The short cut races the parent while it is in doubt** | Yes, for records | delays 8 too, one at the end of each doubt | Chosen |

The time of doubt grows as the pause did. But the short cut is not shunned meanwhile. Once it has been sound for 2 s it sends every record that has its chunks
inline, beside the parent, which sends all. The first copy counts. So a doubt that outlasts its cause costs bytes, and no time, and nothing has to guess when to end it.
The type `abstention` and its two timers are gone.

A second copy can itself fill the relay's line. Both links are then late at once, which shows that the short cut is not the narrow place, and ends the doubt.
No race runs while the relay is 200 ms behind, or awaits a detached bundle.

## The other pauses

| From | Before | Now |
|---|---|---|
| A parent that sent nothing, or left an ask unanswered | 4 s, doubling to a minute | 4 s. To find it idle again costs 100 ms, or 2 s for a proof. The node goes back only once that upstream has acknowledged its last subscription, or it would try one that cannot hear it every 6 s |
| A parent that was too slow for a backlog, or failed a job | the same | Unchanged. To find it slow again costs a third of `max_staleness` |
| The extra feeds, on a crowded line | 4 s, doubling to a minute, with the same early end | 4 s. If the copies are what crowds the line, they now do so again for about a second after each pause |

## Knocking

A relay whose packets to three voters were dropped sent them 14 a second for good: each dial lasts 10 s, opens a socket a second, and the kernel repeats each one's packet.
A pause that grows would break the 5 s. So once a dial to an unlisted upstream has gone unanswered, the next ones only knock: they give up after 0.9 s, before any second packet,
and come 1.4 to 1.9 s apart. That is 1.8 packets a second for three voters, by arithmetic; real packets were not counted. A node that has no way up dials in full, since a late link is then better than none.

## The checks

All are simulated, in the ordered runtime.

| Test in `verify/sim/recovery_test.go` | Before | Now |
|---|---|---|
| A relay, after commits have outrun all links | failed in 1 order of 20 to 43 | passes in 100 of 100 |
| A relay, after they have outrun its short cut alone, which is new | failed in 3 of 3 | 20 of 20 |
| A replica below it, after 70 s of loss | failed in one order of several; passed in the 3 that were tried now | 100 of 100 |
| Four mishaps of a replica's parent; a parent that cannot hear; a wall before the voters | each failed in the one order tried | 20 of 20 |

## What is left

- Shipments stay on the listed tree for the whole doubt, so for up to a minute after a short cut has failed several times. Two pushes of one shipment would not race: the second is refused.
- A replica that has left its relay several times for being too slow with a backlog stays away for up to a minute. Small entries still come from that relay, as a feed.
- On a line with room for 1.3 copies, a race delays a few commits by up to 200 ms (`TestARaceDoesNotFillALineThatHasRoomForOneCopy`, 20 orders). One run without the rule that ends the doubt there was no worse, so no test needs that rule.
- While a connection that has fallen silent is still open, for up to five minutes, its replacement is dialled in full.
