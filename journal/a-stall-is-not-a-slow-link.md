# A stall is not a slow link

## The problem

With [datagrams](datagrams-under-the-connections.md), the lag was near its limit at one change a second, and several seconds at 100 to 200 a second on busy
cores. The link was not full. The gauge had read 4 MB/s on a link of 125, and a tenth of the packets were sent twice. Beside a TCP flow behind a short queue,
the path also took nearly everything.

Figures from real packets are rough: four cores of a busy machine, and single runs unless stated. TCP had Reno throughout.

## The roofline

A change needs the link's delay, and the link's time for its bytes and for those still queued before it. Headers add 5.5% and repair packets 5.5% at 1% loss.
A stall may add its own length, and no more. For the CPU, AES-GCM at both ends is about 1 ms a megabyte on this machine.

## What each change gains

The package's simulated link has 80 ms and 1% loss, and carries 2,000 changes with the sizes of map edits at 200 a second. Either the receiving process
stalls, or the link does, in both directions, as under a virtual machine's host. Cells are p99 in ms, and each column adds one change to the one before.

| Stall | Limit without it | Late acks allowed for | Kernel's times, `6b6e9107` | Taking back from TCP, `369e57e5` | New gauge, `009c0a95` | New cuts, `c2b8f5a2` |
|---|--:|--:|--:|--:|--:|--:|
| 100 Mbit/s, process, 40 ms in 70 | 223 | 878 | **335** | 335 | **264** | 265 |
| 100 Mbit/s, link, 40 ms in 70 | 223 | | 488 | 488 | **298** | 279 |
| 100 Mbit/s, process, 400 ms in 3 s | 223 | 38,535 | 35,980 | **665** | 670 | 669 |
| 1 Gbit/s, process, 40 ms in 70 | 47 | 261 | **79** | 79 | 79 | 79 |
| 1 Gbit/s, link, 40 ms in 70 | 47 | | 900 | 891 | **136** | 105 |
| 1 Gbit/s, process, 400 ms in 3 s | 47 | 13,444 | 19,567 | **389** | 394 | 389 |

**I had blamed the gauge, and the highest cliff was elsewhere.** A pause of 250 ms looks like a firewall, so the path gave a megabyte or more to TCP. Datagrams
were back a moment later, but the stream is in order, and waited for Reno at 1.4 Mbit/s. Each such pause also doubled the wait for the next probe. Now TCP gets
one parcel at a time, the path sends again what TCP has not delivered, and an ack that shows that the packets had come after all forgives the trip.
A longer patience would only have moved the cliff, and made a real firewall cost more.

Without stalls, 60 runs cover one change a minute to 350 a second, no loss to 3%, and 2 to 220 ms, at 100 Mbit/s. All have a p99 within 1.27 times the limit, and
all but two within 1.25. The first gauge was at up to 1.36, so without stalls it never had a cliff.

## The gauge

| Design | Result |
|---|---|
| The first: two slow samples in a row lower the capacity, and a quick one raises it | A stall is one slow sample and then one quick one. It read 11 MB/s on a link of 125, and 35 on one of 12.5 |
| The same, with the kernel's times of arrival | Cures stalls of the process, and not those beneath it |
| Allow for how much later than the standing queue a sample's first packet was | Samples end after a gap, so the next always begins with a late packet. It stuck at 6.5 MB/s |
| Count from a packet that was no later than the standing queue | The standing queue can be out of date. It read 47 on a link of 12.5 |
| **Count from a packet that met no queue at all, or else add its whole delay. Lower only by samples that are slow without their longest step** | Chosen. Both bounds hold whatever stalled |

A queue counts only as the least round trip of 15 to 30 ms. What is left of an ack's delay is a stall, and lengthens the timeout and the window for 2 s.
A sender that runs late makes up for 20 ms, where it was 3. Under stalls of the link for over half of the time, the gauge still finds only 49 of 125 MB/s in 10 s.

Six paths on one uplink were the hard case again. A slow path makes more samples from a byte, so it was refuted first, and the last of six messages was too late
in 12 runs of 60. Requiring 192 packets as well made that 3 of 60. Letting a window leave in three quarters of a round trip, as the first design had, made it 0 of 400.

## Neighbours

A rival under CUBIC shares 100 Mbit/s and 80 ms, on real packets (`BenchmarkBareLink`). Behind a queue of 10 ms it gets 70 Mbit/s when it is alone.
A cell has what it keeps, and then our median.

| | 100 kB, twice a second | 1 MB, with half a second between | 50 MB |
|---|---|---|---|
| Only loss above 1% cuts | 38; 53 ms | 16; 158 ms | 11; 5.8 s |
| One loss at a queue cuts, if the link loses nothing by itself | 55; 55 ms | 18; 151 ms | 34; 6.9 s |
| The cut starts from half the link, if the queue is not our own | 66; 59 ms | 43; 202 ms | 53; 10.4 s |
| **A second such cut holds to that half for 30 s, and one loss at our own queue cuts nothing** | 48; 52 ms | 37; 226 ms | 44; 9.6 s |

Cutting as TCP does was not enough for bursts. CUBIC's window is back at 85% after 1.5 s, also while we are idle, and each burst at that rate cuts the rival again.
Stopping CUBIC's clock while idle, as Linux does, would have let one wrong cut slow a quiet link for hours. The hold is for a rival under Reno, which grows back
slowly: in the simulation it kept 41% of what it has alone without it, and 51% with it. Behind a queue of 100 ms the rival keeps 95, 87 and 55 Mbit/s, much as before.

On a link that loses packets by itself, such a rival is slow whatever we do, so the old rule stays there. A link counts as that after a loss without a queue, or
when cuts do not stop the loss, and the cuts are then undone. At first a loss at our own queue cut too. When a clean link began to lose 1%, one megabyte then
took 45 ms longer. Giving that up probably explains why the last row leaves the rival less than the third. An outage cuts nothing, unless another follows within two round trips.

## CPU and repair packets

Both ends together spent 12.3 ms on a megabyte over loopback, and now spend 5.6, of which system calls are a fifth. Datagrams pass the kernel in trains (GSO and GRO),
a write sends by itself, an ack wakes the sender only if it has work, and a reader wakes for 16 KiB or the end of a write. These were measured only together.
A device without GRO, such as a TUN, gains less.

A block used to end with each write. It now ends when the link would fall idle, since repair packets would only queue until then. At 1 Gbit/s and 200 changes a
second, that took the bytes on the link from 1.42 times the stream's to 1.18. Shorter headers would save 0.6%, and blocks of 240 packets 1.2%, for twice
the wait of a lost packet. Neither was built.

## Far voters

A voter sends on the connections that it has dialled, so there the caller sends the datagrams. That costs the dial one more round trip, since the receiver must
name the path: a receiver that had forgotten a path which the sender named would use its nonces again. Only the link for entries does so. A majority hides the
loss of a small message, and heartbeats that keep to TCP cannot be silenced by a firewall for UDP.

With three voters 80 ms apart and 1% loss, a write of 100 kB was confirmed in 410 ms at the median and 1,114 at worst, of 50. It now takes 97 and 101.

## The whole product on one link

One primary and one replica are 80 ms and 100 Mbit/s apart, with 1% loss. Cells are p99 in ms, of 60 to 4,000 changes. Statements and delivery changed between the
columns too. The three runs shared their cores with a whole test suite.

| | Limit | `404559b3` | `4fafd5c2`, three runs | One more, later |
|---|--:|--:|---|--:|
| One row | 42 | 46.9 | 51.4, 49.0, 52.0 | 50.5 |
| 100 kB | 50 | 75 | 70, 77, 79 | 63 |
| 1 MB, from `COMMIT` | 122 | 281 | 170, 167, 162 | 158 |
| Map edits, with the loss in outages of 50 ms | 74 to 93 | 171 | 143, 133, 136 | |
| 50 MB, in s | 4.1 | 4.8 | 4.9, 4.9, 4.9 | |
| Map edits at 200 a second, over their limit | | 836 / 193 | | 609 / 337 |
| The same at 350 a second | | | | 11,929 / 413 |

One row's median is 44 throughout, and `c2b8f5a2` had a p99 of 45.5. **The last row is still a cliff.** In a trace of it the link was nearly full, nothing was sent
twice, and the path fell idle within a second of the last write. So the seconds go by after the bytes have arrived. Where was not found.

## What stays

Bulk's four lanes, its governor and the request for BBR do nothing while datagrams flow. They stay for links where UDP is blocked or a proxy is in the way.
Questions from a voter to the leader still go by TCP.
