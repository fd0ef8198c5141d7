# Near couriers carry every record

## The problem

On separate machines, `81774e5b` ran the mix of sizes at 200 changes a second, 7 MB a second, into one relay with 1 Gbit/s and 40 replicas. The relay showed each change after 0.1 s,
and its replicas after up to 20. [That run](unreleased/81774e5b/real-machines-and-small-packets.md#a-collapse-that-was-the-products) has the trace.

A replica whose [near courier](one-link-for-every-size.md#couriers-for-long-records) was late took its own copy, for 4 s and then ever longer. Seven copies fit the relay's link, and forty do not.
So a moment's delay made a few leave, which made the couriers late, which made the rest leave. Two more rules kept it so. A replica was referred only once it had caught up.
And one that was 256 entries behind dropped the small records, which came only from the relay, and then blamed its courier.

## The design

A near courier carries all records, as a far one does, and the relay is only a feed of small ones for its takers. A late replica gets another courier, and those that are far behind share some of their own.
A replica takes its own copy only if it cannot reach three couriers in a row, or if [three pass on too slowly what they have](bugs/near-couriers-borne-for-good.md). The near couriers' own rules for signing, skipping and leaving are gone: `courierJudge` decides for near and far ones alike, with shorter patience for the near.

The other option was to keep small records off the couriers, with a window of receipts. It would cost nothing for changes of one row, but needs a second kind of flow control,
and 300 commits of 13 kB a second would still fill the link. It was not built.

| Measured on `81774e5b`: 40 replicas, p50/p99 in ms until the last has shown it | Before | After |
|---|---|---|
| The mix at 200 a second | 12,539/not all had caught up | 86/305; 95/301 |
| The relay sends, in MB/s | 124 | 48 |
| One row at 200 a second | 55/99 | 55/108 |

The price is a second copy of each small record inside the region, and its signature for each courier.

**The port was checked in the simulator alone,** so whether it meets 300 ms on machines is not known. `TestReplicasOfARelayWithANarrowUplinkRecoverFromAStall` gives 24 replicas an uplink with room for 12, and
pauses half of them for 2 s. Before the port it failed in 3 orders of 3, with a replica still behind 8 s later. Now all are current by then, in 20 of 20.

## A free link detaches nothing

The same load had a far link detach bundles whenever a receipt was late, which cost those changes the long way and stopped the extra feeds. So a link of datagrams,
which buffers little, [must also have had a backlog for 150 ms](the-wires-share-of-the-tail.md). That came with this port, on top of today's four windows. It does not apply while the follower says that it is late.
It has a test of the rule, and was not measured again; the simulator has no datagrams.

## On real packets

One relay feeds 18 replicas, on one overloaded machine, with `bench --scenario scattered --rows 100 --round-trip 40ms --primaries 1 --relays 1`. Cells are the median and p99 in ms, of one run each.

| | `e9cc2ec0` | With [the later fix](bugs/near-couriers-borne-for-good.md) |
|---|---|---|
| 30 commits a second, and 8 Mbit/s for each node | 8,098; 15,753 | 205; 391 |
| 15 a second and 20 Mbit/s, which leaves room | 148; 265 | 173; 283 |
