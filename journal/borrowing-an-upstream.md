# Borrowing an upstream

## The problem

One relay 90 s behind was a read outage: its replicas listed no other upstream, and refused every read after 30 s.
A link that became 90 s late was also closed after 10 s of silence, and no handshake could finish over it afterwards.

## Who tells a follower where else to go

- **Each feeder adds its neighbours to the route.** That needs no leader, but misses the relays under another voter. Not built.
- **The leader lists all feeders** (chosen). It hears every relay's report anyway. The list is in an offer only when it has changed, since decoding it twice a
  second on 1,000 replicas is not free, and each follower keeps it on disk for a start during the outage.

## How a follower knows that its upstream is late

The obvious sign is a proof that takes long. But a replica asks only every 2 s, so that alone needs 3 to 4 s, and asking more often raises the idle
traffic that "no echo" bounds. Instead each offer carries the sender's clock. The follower never compares that with its own: it watches whether the
difference grows, and lets it grow by a thousandth for drift. A second of growth is a late link, whatever made it so. A relay that is late says so
in its route, so the whole subtree knows at once.

A virtual machine that was suspended has a clock that stood still, and would look late for days. So a follower that sees a late link sends a probe,
and starts measuring afresh if the echo comes back within a second.

## Why there is so little new machinery

A borrowed upstream is one more entry at the end of the list of upstreams. The existing choice already refuses a route through the node itself, switches to
whoever is ahead, returns to a preferred upstream after 2 s of keeping up, and shuns for a minute one that was slow. That covers cycles and flapping.
The stampede is met by a lot for each pair of follower and feeder, and by making replicas wait half a second before they dial a voter.

"Nearest" is the time that the first connection took, among the six that were dialled. With many more relays than six it is a sample, and can miss the node's own region.

## Result

One run each of the tests in `test/faults/healing_test.go`, on a busy machine: the time from the fault until both replicas of the relay show the next change.

| The only listed relay | Next change after |
|---|---|
| is killed | 0.16 s |
| is paused | 1.3 s |
| gets its entries 90 s late, and may not borrow | 1.0 s |

On 50 virtual machines at efbb8c5, with 240 replicas that each listed one relay, 80 ms between sites and 50,000 queries a second, one relay was paused
and another killed. The worst lag of 700 changes was 1.3 s, and no read was refused.

That cluster also showed a wrong guess. Twenty seconds after the leader's machine had been cut off and had come back, 164 replicas were still on borrowed
relays, many in the other site: whoever had seen its relay answer late shunned it for the usual minute. A node that leaves for a borrowed upstream now stays
away for 4 s, and twice as long each time that happens again soon.

## What is left

A late link is kept, but a node that restarts cannot make a new one over it, since a handshake gets 10 s. Bulk connections give up after 5 s of silence,
so over such a link only small commits arrive whole.

## Corner cases

### Whom a follower borrows, and when

When no listed upstream is sound, a follower with `discover` takes another voter or relay as its parent, after 0.7 s if
one of its own still talks. It prefers the nearest nodes, and among those the one with the least delay from the primary.
It draws lots among equals, so that the followers of a failed relay spread out over the [near](../docs/internals/replication.md#regions) ones. A replica tries the voters only after
half a second, and prefers any relay. Status has the problem `borrowed_upstream` until the node has gone back.

A connection that falls silent is replaced only once a new one is up, or after five minutes. So a link that has become
very late goes on carrying the log. A new connection has 10 s for its handshake. If that fails, the follower also
measures the link, for up to 10 minutes, and then allows for its delay.
