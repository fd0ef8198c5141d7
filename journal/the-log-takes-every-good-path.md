# The log takes every good path

## The problem

The benchmark's links used to be proxies, which end TCP on loopback and never lose a packet. On real packets a clean network
left `5677a85` next to no tail: 88 ms at the median and 94 at p99, over links that take 80. But the last replica waits for the
unluckiest of all links. A link that carries one small message a second has no later packet to reveal a loss, so TCP waits for
a timer. At 1% loss the p99 was 310 to 337 ms, little better than PostgreSQL's cascade.

## The trials before the design

These are p50/p99 in ms, of 1,000 changes at one a second, to 12 replicas in six regions 80 ms apart. Bursts are 1% loss in
outages of 50 ms, and the pause stops one relay for 200 ms every 3 s. A trial of 47 lines subscribed to the other upstreams
too, and dropped the second copy.

| | No loss | 0.1% | 1% | Bursts | Pause | Bursts and pause |
|---|---|---|---|---|---|---|
| `5677a85` | 88/94 | 88/125, 205 | 88/337 | 85/318 | 86/188 | 86/321, 365 |
| PostgreSQL's cascade | 86/90 | 85/166 | 85/473 | | 85/255 | |
| Relays take two feeds | | | 87/97 | 85/316 | 85/219 | |
| All followers take two | | 87/97 | 87/94 | | 86/90 | 86/112, 159 |
| Every relay lists the voters; one feed | 46/52 | | 85/318 | | | |
| The same; relays take two voters and a neighbour, replicas two relays | | 47/57 | 47/68 | | | 46/90, 90 |

Tuning TCP did not help at 1% loss: `tcp_thin_linear_timeouts` gave 319, a minimum RTO of 20 ms 317, BBR 325, and three packets
sent after each entry 193, but 296 at ten changes a second. Only a copy that is already on its way costs no round trip.
Two feeds over one path fail together in a burst, so the paths must differ. The last row became the default: three feeds on a
relay, and two on a replica.

## What was built

**The sender filters, and keeps no queue.** An extra feed has a cursor like any other, but leaves out big records and those with
a shipment, and jumps over a backlog. The trial had raced everything while within 256 positions, which sends a 200 kB entry twice.

**Early entries wait.** Leaving out a big entry makes a hole in the quick feed. Without a buffer the follower would drop all that
follows the hole, and at 200 changes a second it would never get level with that feed again. So it keeps up to 256 small entries
that come before their turn. The buffer is emptied whenever a link connects, since an upstream may have another history by then.

**Paths are found by delay.** Each node measures its links' round trips from the echoes in the offers, and passes down the delay of its
quickest feed. Counting which feed wins was the other candidate. It needs traffic, and says nothing about a node that is not yet a feed.
A node cannot see physical paths, so it takes equal delay for the same path. That also catches two relays in one region, which a rule
of "one feed must be a relay" would have paired with each other.

**The tree stays.** A short cut never becomes the parent while a listed upstream is sound, and its being ahead is not held against the
parent. Otherwise every big entry would have moved all relays onto the voters.

| Three alternating runs, 500 samples at 4 a second in two clusters; p50/p99 in ms | `5677a85` | `08f0a30` |
|---|---|---|
| 1% loss | 88/324, 87/319, 86/318 | 46/48, 46/53, 46/50 |
| The same with `discover = false` | 88/320, 86/319, 87/318 | 86/88, 86/87, 86/88 |
| Bursts and pause | 88/386, 86/319, 87/339 | 46/87, 46/87, 46/116 |
| 1% loss at 200 a second | | 45/118, 46/99, 46/88 |
| kB on all wide-area links for each change, heartbeats included | 23 to 25 | 39; 33 without `discover` |

## Sweeps

One run each at `fc251bd`, with `test/links/compare.sh`: 1,000 samples, ten changes a second and 1% loss unless the row says otherwise.
The machine's default congestion control was Reno. Copies of 50 MB ran beside all of them, and PostgreSQL beside `5677a85`, which took
13 to 17 of the 32 cores, so those two columns are on the high side.

| p50/p99 in ms | `fc251bd` | `5677a85` | PostgreSQL 15 |
|---|---|---|---|
| No loss | 46/49 | 89/99 | 86/95 |
| 0.1% | 46/49 | 89/192 | 86/545 |
| 0.3% | 45/48 | 95/242 | 86/1,025 |
| 1% | 46/50 | 127/343 | 87/1,329 |
| 3% | 46/87 | 153/653 | 114/3,224 |
| Round trip 2 ms | 8/11 | 11/150 | 7/198 |
| 20 ms | 25/29 | 37/181 | 26/354 |
| 200 ms | 106/204 | 307/1,030 | 209/4,903 |
| 50 changes a second | 46/86 | 252/900 | 104/235 |
| 200 a second, 4,000 samples | 47/112 | 5,706/7,631 | 138/311 |

At 200 a second each link is recovering from some loss about a fifth of the time, so the third feed, which is 40 ms longer, often decides.

## A slow line with two upstreams

A replica behind 10 Mbit/s fell behind for good if it listed two upstreams, and caught up if it listed one. Offers queue behind a
backlog, so its parent looked late and the other did not. It switched, and asked for the same bytes again. A timer that asked again
for overdue entries did the same.

- Subscriptions are now numbered, and each offer says which one is in force and how far it has got. Offers and entries share a stream,
  so a loss can be told from slowness with no timer.
- A parent that is sending gets a third of `max_staleness`. From the follower's end, its own narrow line looks just like a narrow link
  at the parent, so it must try another at some point. It then closes the old connection, which discards what the sockets hold.

`BenchmarkASlowLine` writes 12 MB and then 60% of the line for 45 s. The figures are the lag at the end, in seconds, in three runs on a busy machine.

| Commits of | `5677a85`, two upstreams | Now, one | Now, two | Worst lag now, one; two |
|---|---|---|---|---|
| 200 kB | 19, 26, 24 | 0.43, 0.44, 0.45 | 0.27, 0.42, 0.40 | 10.3; 10.2 to 10.4 |
| 8 kB | 26, 24, 18 | 0.16, 0.13, 0.06 | 0.13, 0.11, 0.06 | 7.2 to 7.4; 7.5 to 7.7 |

Not measured: a line under about 8 Mbit/s that small entries fill by more than half. There the node stops racing only once all its links
are 200 ms late, so its lag should rise by a few tenths of a second about once a minute.

## What I got wrong

- **Holding second copies back on a local network** (`9c7c69e`, removed in `5a79bba`). I expected twice the writes to lengthen the queue
  for cores when 240 replicas share a machine, and let a replica ask for a delay of 25 ms. With 200 MB, 50,000 queries a second and 300
  samples, the p99 was 32, 30 and 25 ms with it, 28, 30 and 20 without, 21, 23 and 29 with one feed, and 30, 22 and 25 at `5677a85`.
  The medians were all 10 to 11 but for one of 14 at `5677a85`. A second feed costs a relay a third more CPU and 16 MB, and a replica nothing that shows.
- **"BBR does not help the log."** That is true at one change a second. At 200, Reno's window at 1% loss is smaller than what is in flight:
  the median was 100 to 157 ms with Reno and 56 to 74 with BBR, on an overloaded machine. Every served connection now asks for BBR.
- **The first fix for the slow line held for big commits only.** With commits of 8 kB, two upstreams still ended 3.9 s behind. The measure of
  being behind starts afresh whenever the node reaches a position that it was told of, so racing resumed at every step of a catch-up.
  And a feed that was over its budget went on sending what it could, although the entries that it left out made the rest useless.
- **A second feed can take a node past its parent's cursor.** If the parent was then resynced, it had nothing to send from there, and the
  node saw no reason to ask again. The simulator's seeds missed it; a storm that lost the primaries found it.
- **An outage seemed to cost 75 ms, not 40.** The benchmark's watcher proves several changes with one read when it is behind, which charged
  each with the wait for the last. The comparison now reads each.
- **The rules for choosing a parent did not get shorter.** Racing took the hurry out of them and removed three timers, but telling a busy parent
  from a dead one took as many lines.

## Warnings of a cycle where none was listed

A relay that borrows a node further down the tree puts that name in its route, so a listed upstream's route could run through the
hearer for a moment. The cycle was real and harmless, but not the operator's. Only a cycle without a borrowed link is reported now.
This cause was found by reading; the logs of the run that showed 57 such warnings were not kept.

## Corner cases

### Which feeds a node takes, and what they carry

| Limit on the feeds besides the parent | Reason |
|---|---|
| Only records of up to 14 KiB, with all their chunks inline | A big entry crosses a line once. Small entries that overtake it wait in memory, up to 256 of them |
| None while they come to over 512 KiB a second, and never a backlog | The extra bytes are bounded, whatever the primary writes |
| None once the node is 2 s behind, until it has caught up; nor while bundles come [detached](../docs/internals/replication.md#moving-a-change) | It could not use them yet |
| None for 4 s after all links were 200 ms late at once | The queue is then on the node's own line, and copies would lengthen it |
| None from an upstream whose route runs through the node itself | A cycle must carry nothing back |

Each node measures the round trip of its links, and tells the nodes below how long an entry takes to reach it. A relay
takes the feeds with the least delay. For its last feed it takes one whose delay differs from the others', because that
is the sign of another path, and feeds over one path fail together. A replica takes the upstreams that it lists before
any other, and never takes a [far](../docs/internals/replication.md#regions) one that it does not list.
