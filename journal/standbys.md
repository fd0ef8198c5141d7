# Standbys

## The problem

A relay [lost its short cut for 20 minutes](bugs/load-costs-the-short-cut.md) if its one trial of the voters fell into an import or an outage.
It should be back within 5 s of any trouble's end, and a quiet cluster should not keep dialling the voters.

A node cannot tell a far link from one with a steady queue, and nothing tells it when a link that it has closed gets better. So it must either
dial again and again, or leave the link open.

## The options

The figures are from the simulator, one run each, with the test as it was before the two changes named at the end. The troubles are those of `recovery_test.go`: eleven kinds, at the relay's start and later, for 7 and 70 s.
The quiet cluster has three voters, 8 relays and 21 replicas, and is watched for its second and third minute. Three of the relays are beside the voters, and can gain nothing.

| | One trial | Dial the voters while there is no short cut (`c74e6b56`) | **Standbys** |
|---|--:|--:|--:|
| Troubles after which the relay is not back in 5 s, of 22 | 10 | 6 | **0** |
| The same for a short cut through another relay, of 3 | 2 | 2 | **0** |
| Quiet: dials to the voters | 0 | 270 | **0** |
| Quiet: messages on the voters' links | 5,312 | 9,362 | 12,266 |
| Quiet: dials to relays | 14 | 14 | 46 |
| Dials to a voter that is down | 152 | not measured | 643 |
| Of 100 long commits, those that a narrow short cut delays | 7 | 7 | 8 |

Dialling again loses twice. A trial, its rest and the wait for a steady link come to over 5 s. And a relay that can gain nothing cannot know that, so it pays for a handshake every 8 s for ever.
An earlier trial, which dialled again whenever the shortest round trip promised a gain, left 2 of 18 relays without a short cut.

With 17 relays and 192 replicas, standbys took the voters' messages from 26,167 to 41,716 in two minutes, and the dials to relays from 34 to 249. The voters had no dial.
The dials to relays are second looks, which come after 1, 2, 4, 8 and 16 minutes, and then every 20 as before.

## Each remembered measurement

The pauses have [changed since](a-short-cut-in-doubt.md), which also mends the first and third points that are left below.

| What | Now |
|---|---|
| The trial of a voter | Never ends, on a relay. An unused standby gets only heartbeats, and no news of single entries. One that is down is dialled every 1 to 2 s |
| A relay that was once clearly quicker than the present path | The best two are standbys |
| Any other trial, with its `shortestTrip`, `wasSound` and pause | Void once the parent's delay is clearly less than it was then. That needs no idea of what the delay should be, which a node that starts under load lacks |
| A link's round trip | A relay probes each second. Only one probe in 5 s may raise the estimate, so a queue drives it from its short cut no sooner than before |
| The pause after a short cut has failed | 4 s if the short cut was silent. It grows only if that was still sending, and to a minute, not 20. It ends early if the trouble went on without the short cut |
| A voter that is slow to apply | Is no short cut until it has not trailed the parent for 2 s, so the fixed 4 s do not make it a steady cost. No test has this case |
| The pause of the extra feeds on a crowded line | Ends early in the same way |
| A parent that is passed over | May still be a short cut |

A wrong guess: that a standby could keep the rest of 4 s between two dials. A relay that had been borrowing then came back too late.

## On real programs

Single runs on two busy cores, with real packets at 80 ms and 1% loss. The time is until a voter is the far relay's first extra feed. It becomes the short cut once it has been sound for 2 s.

| Trouble | Before | Now |
|---|---|---|
| The voters seem 200 ms away for the relay's first 10 s | not in 15 s | 1.1 s |
| Cut from the voters for 4, 8, 14 and 27 s | not in 15 s; tried only for 14, and straight after the first row | 1.5, 0.7, 1.0, 0.4 s |
| All voters are down for 10 s | 0.1 s | 0.5 s |

The benchmark of changesets seeds its followers after its import, and did not show the fault. With the import moved to the relays' start, and `--node-rate 100Mbit --queue 300ms`,
one of three far relays had no voter's link among the busiest before, and all had one now. The median lag was 114 and 91 ms, in one run each of 16 samples, which proves little.

## What is left

- A node passes over a parent that let it down again and again for up to a minute, even if the cause has ended. After 70 s in which 30% of all messages were lost, a replica was
  seen on a far parent 5 s later, in one order of several. The cases of the test had that replica at first, and now have only relays.
- In 7 of 20 runs of that loss, a relay that had just started had not joined in time, since the simulator loses whole requests. The loss now begins after the join.
- A short cut that cannot carry a load which the tree can looks narrow, so its pause may outlast that load by up to a minute.
- If a relay that is the quickest path was itself under load during its very first trial, it is found at the next look, a minute later.
- A replica's pauses after failed couriers still grow to 20 minutes. It then takes its own copy, which costs bytes, and no hop.
- After a long partition over TCP, the kernel's own pauses come first. That was not measured.

## Corner cases

### Finding and keeping a short cut

The leader lists all voters and relays in the routes, and each follower keeps that list on disk. With `discover`, a
follower dials them, six at a time and again every 20 minutes, measures them, and keeps as feeds those that it would
choose if it listed them. A replica looks only
if it lists too few sound upstreams, and never takes a short cut from a voter, so the voters' load grows with the relays
and not with the replicas. Such nodes are dialled at their own `host` and `peer_port`. With `discover = false` a node
dials only what it lists.

No measurement that was taken under load stands. A trial is repeated as soon as the parent's delay has clearly fallen since.
A relay also keeps **standbys**, idle links that it measures each second: to every voter, and to at most two relays that
have once been clearly quicker than its present path. So it is back on its short cut within 5 s of a trouble's end,
and a quiet cluster does not dial the voters. A standby carries three small messages a second. One that does not answer gets a packet every 1.7 s.

A relay's feed that is clearly quicker than its parent is its **short cut**. The two swap: the short cut sends every
entry, and pushes the shipments of up to 8 MiB of chunks, while the parent sends only records of up to 14 KiB. So a commit reaches a
relay three hops down over one link, once. Relays are dealt out to the voters in turn. Longer shipments, copies,
backlogs, proofs and all that is asked for stay with the parent.

| The short cut | The relay |
|---|---|
| is no longer sound, or saves under 5 ms | takes another, or none |
| brings nothing for 100 ms and a round trip while the parent has the next entry, or is a second behind the parent | takes all from the parent for 4 s, or for up to a minute if a short cut that is sending keeps failing. Once that has been sound for 2 s it sends every record too, so only shipments go the long way |
| pushes under 512 KiB a second | asks the parent for the rest of that shipment |
