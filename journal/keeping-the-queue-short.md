# Keeping the link's queue short

This window failed on links that lose packets, and [was replaced](bulk-on-lossy-links.md).

## The problem

With shipments (6e96d63), 60 MB crossed four hops of 100 Mbit/s in 1.01 times one link's time. But a one-row edit took 127 ms at the
median meanwhile, against 5 when quiet. Entries had a connection of their own, and that did not help: the wait was in the queue at each
bottleneck, which all connections share and TCP keeps full.

## Options

The kernel has answers: a delay-based congestion control, or a packet priority. Both need the operator, and neither sees past a proxy or
a tunnel, so they were not built. The others are one line apart in `internal/replication/bulk/window.go`. Each ran twice, five clusters at a time on a
busy machine, with `bench --scenario big-commit --import 60MB --link-rate 100Mbit --changes 50/s`; the queue holds 100 ms.

| Window | 4 hops: edits p50, p99 in ms | whole, over one link's time | 2 hops of 80 ms: edits p50, p99 | whole |
|---|---|---|---|---|
| quiet, for comparison | 4 to 5, 10 to 25 | | 84, 86 to 132 | |
| none, as in 6e96d63 | 168, 326 and 230, 459 | 1.03, 1.04 | 269, 441 and 234, 316 | 1.05, 1.03 |
| fixed, 256 KiB | 42, 104 and 61, 124 | 1.01, 1.02 | 84, 126 and 85, 111 | **3.9, 4.0** |
| by delay, 2 ms | 10, 37 and 10, 24 | 1.05, 1.22 | 84, 107 and 85, 118 | **3.2, 1.8** |
| by delay, 5 ms | 20, 49 and 22, 40 | 1.02, 1.07 | 90, 107 and 90, 114 | 1.06, 1.16 |
| by delay, 20 ms | 36, 116 and 63, 122 | 1.01, 1.02 | 112, 203 and 114, 161 | 1.04, 1.03 |

No fixed window suits both links. A target of 2 ms takes the scheduler's noise for a queue, and on a long link every such mistake costs
many round trips. So the target is 5 ms, plus a sixteenth of the round trip.

## What went wrong on the way

- **Whole frames as the unit.** A part of 64 KiB is 50 ms of a 10 Mbit/s link, and so a queue by itself. Frames are cut into segments of about 1 ms.
- **Acknowledgements behind requests.** A server with 256 requests under way stops reading, and those wait for the window. The
  acknowledgements therefore have a lane of their own.
- **The shortest trip ever seen** is wrong once a route grows longer: the window shrinks for ever. Renewing it on a timer was rejected on
  paper, since several senders would each take the others' queue for the link. It is renewed only after a second at the smallest window. With three
  senders on 10 Mbit/s even that left a queue of 44 ms in simulation, and 38 once the test was of what the late segment had in flight.

## What is left

A window starts at 64 Mbit/s and doubles each round trip, so a link of 1 Gbit/s and 80 ms needs four trips to fill, and the first overshoot can
queue for most of a trip. Against other traffic that keeps a queue full, bulk takes less than its share; that was not measured.
