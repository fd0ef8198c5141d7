# Datagrams under the connections

This has the choice of the transport, with the figures of its first form, which `404559b3` brought to the product. Its gauge, its manners beside
other flows and its way back to TCP were then replaced: see [a stall is not a slow link](a-stall-is-not-a-slow-link.md).

## The problem

One row reached the last replica in 1.3 times what physics allows, and the mix of map edits in over ten times. Two of the causes were TCP's,
and neither can be tuned away on a link that carries one change a second. An idle link has no useful estimate of its rate. And a lost packet
costs a round trip, or a timeout if it is the last. A long transfer also needed BBR, which Linux keeps from a service that is not root.

## The roofline

A message needs the link's delay, and its time for the bytes. A datagram of 1,488 bytes on the wire has 1,410 of the stream, which costs 5.5%,
against 3.6% for TCP. To lose only one block in 5,000 at 1% loss takes one repair packet for one, three for 20, and seven for 128.
So over 80 ms and 100 Mbit/s a transport without round trips can reach 41.9 ms for 20 kB, 49 for 100 kB and 129 for 1 MB, where the bytes alone would
take 41.6, 48 and 120. A block cannot be longer than 256 packets in GF(256), and doubling ours would save 1%.

## The options

`BenchmarkBareLink` has one link of real packets, 80 ms and 100 Mbit/s, with half a second between messages. The rivals are in `95f0f42`.
Cells are p50/p99 in ms at 1% loss, of 150 messages, or of 25 where marked. Two dozen of these ran at once on six cores of a busy host, which
is what lifts the p99 of the first two rows above their medians.

| | 1 kB | 20 kB | 100 kB | 1 MB | 50 MB, in s | Bytes for 1 MB |
|---|---|---|---|---|--:|--:|
| **A whole stream as datagrams** (chosen) | 41/51 | 43/54 | 51/65 | 132/174 | 5.6 | 1.11 |
| **One more feed:** each byte once, and the rest by TCP | 41/64 | 43/57 | 51/66 | 134/181 | over 130; 5.3 with BBR | 1.11 |
| TCP with BBR | 41/349 | 124/511 | 162/250 | 284/792 (60) | 19 | 1.05 |
| TCP with Reno | 41/53 | 126/503 | 451/1,221 (25) | did not finish | | |
| quic-go 0.66 | 42/172 | 124/231 | 318/653 (25) | 3,581/4,751 (25) | | 1.05 |
| kcp-go 5.7, ten data to three repair | 41/148 | 226/597 | 1,037/1,888 (25) | did not finish | | |
| The same without its congestion control | 41/55 | 44/134 | 53/160 | 154/412 | 7.2 | 1.36 |

With four runs on those cores, the chosen one gave 128.3 at the median for 1 MB, and 130, 130, 131 and 135 at p99. 50 MB took 4.5 s.

- **quic-go** has only Reno, in a package that cannot be replaced, and no repair.
- **kcp-go** repairs only full groups, so the tail of a message, which is what counts, goes bare. It is quick only with its congestion control off,
  and then left a TCP flow 22 Mbit/s where the others left 87.
- **One more feed** is as quick as the whole stream for every size of the mix, and I had expected it to be much smaller. It was not. It needs the same
  keys, repair, acks, rate and window, and the same detection of what was lost. It saves only putting a lost parcel back in the queue, which is ten lines.
  And it leaves long transfers to Reno.

So the whole stream won. What I took from the other shape is that **the TCP connection stays**. The first trial (`journal/datagrams.patch` in `aba3ea1`) ran TLS over its own
stream, and so needed a handshake, a defence against floods, a goodbye and a fallback, none of which it had. Here TLS brings a key, a stranger's datagram
fails one check, the connection's end is TCP's, and the fallback is to write the same bytes, with their offset, to the connection.
Only one direction of a connection uses datagrams. The other carries little that a change waits for, and that halves the states.

## What each part gains

These are from the package's simulated link at 1% loss, 500 messages a second apart: p50/p99 in ms.

| | 20 kB | 100 kB | 1 MB | The first 1 MB on a new path |
|---|---|---|---|--:|
| All of it | 41/41 | 48/48 | 127/128 | 143 |
| No repair packets | 41/136 | 48/236 | 222/317 | 233 |
| No probes when a path comes up | 41/41 | 48/48 | 127/128 | 194 |
| The rate is forgotten at each rest | 41/41 | 58/58 | | 194 |
| No pacing, only the window | 41/41 | 48/48 | 128/130 | 141 |

Pacing gains nothing behind a queue of 100 ms. It is there for short queues and for the neighbours.

### Fewer bytes

Chunks are packed with Snappy, which spends eight bits on every byte that is no repeat. At 100 Mbit/s a byte takes 80 ns, and Zstandard's quickest level
saves one for a few. So bulk that goes as datagrams is coded again for that link alone, which leaves the stored form and the near links as they were.
For 1,000 new roads with text shapes, the median from `COMMIT` to the replica went from 92.7 to 82.1 ms. For 1 MB of random bytes it went from 154.6 to 152.4,
and at 1 Gbit/s it stayed at 68.6. These are single runs of 30 to 40 commits, side by side.

## The first gauge

The follower stamps each ack with when the packet arrived. A sample of 20 ms then gives two bounds: the link carries at least what arrived over the
longer of the two spans, and at most what arrived over the span of arrival less the jitter. A short sample bounds loosely by itself, so there is no
rule about which samples to trust. The capacity rises at once, and falls after two samples in a row.

Sending too fast costs a short burst nothing, since the bytes wait at the link in place of the sender. So the path sends an eighth over the capacity,
and its first 3 ms at once. That is also all the probing that there is.

When the link fell to a tenth while idle, the first megabyte took 1.15 s and the next 0.91, against 0.84 for the bytes alone. When it came back, the
seventh was at full speed: CUBIC's window takes about 8 s to return.

Six paths on one uplink need no common budget. Every change starts them at the same moment, so each measures a sixth. A budget for the node would have
needed the uplink's rate, which nobody knows. `TestPathsThatShareAnUplinkDoNotOverflowIt` holds this.

That test then failed one run in five. A queue gives each path a share in proportion to what it sends, so nothing pulls unequal shares together, and the
weakest was corrected downwards again and again: from 17 to 13 Mbit/s in ten changes, while the link stood idle at the end. A fixed bonus for every path,
in the rate or in the window, left 1 to 12% of runs failing. What cured it is that a shortfall of under 15% lowers nothing: 0 of 400.

## Neighbours

A rival under CUBIC fills the same link, with no random loss. A cell has our p50/p99 in ms, and then what the rival kept in Mbit/s. One run each.

| | Queue of 100 ms: datagrams | TCP with BBR | Queue of 10 ms: datagrams | TCP with BBR |
|---|---|---|---|---|
| 100 kB | 130/157; 95 | 146/169; 95 | 57/64; 63 | 72/190; 85 |
| 1 MB | 391/517; 87 | 394/663; 88 | 152/258; 22 | 164/265; 34 |
| 50 MB, in s | 11.0; 61 | 7.0; 40 | 4.9; 12 | 4.4; 5 |

**Two cells fall short.** Behind a short queue the rival keeps less beside our bursts than beside BBR's, which are slower. And a long transfer beside
a long queue takes less than its half, where BBR takes more. One constant, `fairShare`, moves the second, and I left it on the polite side.

The first plan was to call a loss congestion whenever there was a queue. Jitter with 1% loss looks just like that, and would have left Reno's 1.4 Mbit/s.
So a queue alone makes the path yield, but only to 55% of the link, and loss cuts the window only if it exceeds what the link's own record explains.
A rival halves its window for one lost packet, and we need over 1% in a round trip. That is why the short queue is unfair.
The table is from before that floor, when a clean link needed only 0.2%.

## What went wrong

- **Overtaken packets counted as lost.** With a tenth of them 10 ms late, 50 MB took 77 s. The ack now counts them, and it took 4.5.
- **A timer that had already fired** found no packet to acknowledge, took the path for idle, and dropped the packets that a block's repair needed. It cost
  one megabyte in 130 a round trip. Simulated time never showed it, since nothing runs late there. A log of each resent block did: one packet lacking of 128, beside seven repairs.
- **The probes measured nothing at first.** They were judged together with the one that had brought the path up, a round trip earlier.
- **A window that left in clumps** made a shared link look slow, and the capacity fell to 61 Mbit/s for good. It is now spread over the round trip.
- **A queue of 1 ms** overflowed on the first 3 ms of each burst, and 50 MB took 11.3 s. After a cut the path now sends 1 ms at once, and a sixteenth over the capacity: 5.1 s.
- **A clean link that began to lose 1%** exceeded its own record, and was cut twice: 2.5 MB then crossed it at 70 Mbit/s for a quarter of a minute. Up to 1% is now never congestion.
- **A relay that passes parts on** rests between them, so each part was a burst and a sample of its own. On a busy machine such samples threw the capacity between 73 and 328 Mbit/s.
  A burst now ends only after a quarter of a round trip, and only a sample of 10 ms can lower the capacity. Holding a block open between parts, to save repair packets, gained nothing: a backlog does that by itself.
- **Probing the tail after each message,** as the first trial did, would have multiplied the idle traffic by ten. A plain timeout, 6 ms after the round trip, mends an outage sooner.

## What is left

- An outage of 50 ms that takes a whole message still costs a round trip. Only a second path hides it, and only small entries have one.
- With `datagrams = false`, under Reno, 150 changes of the mix had a p99 of 647 ms against 972 at `9cc68fa`, and 100 kB on one link 578 against 523.
