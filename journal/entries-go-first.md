# Entries go first

The figures are rough, and from the cluster of [a region under strain](a-region-under-strain.md).

## The problem

Entries apply in order, and a commit under 256 KiB travels in its entry's record. So while a bot wrote commits of 100 kB to its own branch at twice
the link's rate, a one-row change of `main` waited for the whole backlog: 13 s. With commits of 1 MB it took 0.1 s, since those are shipments.

## The options

Only the last was built.

| Option | Against |
|---|---|
| Ship every commit over 14 KiB | Every such commit pays for a shipment on every node, also in calm times. In the run below a relay used 2.5 times the CPU |
| Send the entry bare, and let the gap be filled by hash | Whole chunks in place of deltas, so more bytes just when the link is short |
| A second queue for bundles on the same connection | The entry still waits for TCP's queue, and a relay needs a new store for late bundles |
| **Under a backlog, the upstream turns a bundle into a shipment** | Below that hop all is as for a big commit: pacing, siblings, gaps and reading through |

The shipment is named after its entry, so any upstream that has the bundle in its log can make it, at any time. A backlog is told by receipts, since
a socket hides it for megabytes, and offers tell of it only after half a second.

## What each change gains

| 10 s at twice the link | Worst lag of `main` | The bot's commits | Data whole within |
|---|--:|--:|--:|
| Before | 13.2 s | 476 | 20 s |
| Detached bundles | 0.9 to 1.0 s | 438 to 478 | 20 s |
| Also, a relay spends no time on shipments that have no part yet (`bcf6b9ed`) | 0.3 s; 0.2 with 8 replicas | 477 | 20 s |
| Also, the brake | 0.4 s | 208 | 10 s |

The third row took the relay from 28 s of CPU to 16, where it needs 6 with the bundles attached. All 42 nodes shared five cores.

## Three ways in which data crossed twice

Each kept the link full long after the burst, while the lag of `main` looked fine.

| Cause | Cure |
|---|---|
| One shipment was lost, to a race of my own. All later ones lacked its chunks, failed, and were loaded by hash, during which more came. At over half of the link that never ends, and big commits have always had this loop | Shipments wait for the fill that fetches their bases |
| At first only 500 bundles could be detached, and further ones came attached. They lacked their bases, overflowed the 32 MiB in which they waited, and were fetched again. After a burst of 40 s the region collapsed as of old | Any number may be detached. The follower asks for 64 at a time |
| Shipments that were done kept their places until the gap closed, so the 1,025th was never asked for | The oldest give way |

With all three, and no brake, a burst of 40 s in commits of 50 kB crossed the link once. It was whole after 70 s, and the worst lag was 0.6 s.

## The brake

Bundles under 14 KiB are too small to ship one by one, and a writer that never stops would make any region stale. So a voter holds back
confirmations while most relays are behind. The pause grows with the write's size, which spares one-row changes without knowing who the bot is.

| Commits of 8 kB for 30 s, at twice a link of 5 Mbit/s | Worst lag |
|---|--:|
| A pause by the age of the oldest write that the relays lack | 26 s |
| **A pause by how long they will need for what they lack** | 6.6 s |

The age tells too late. Each time that the relay had caught up, the bot had three free seconds, in which it queued 24 s of the link. The rate of the relays
is known only while they are saturated, so the age still decides when the brake engages. Otherwise every import would be braked at its start.

Waiting for the slowest relay was rejected, since one narrow region would then set the pace for all.

## Floods of small commits

These were first left to the brake. A shipment costs a relay about 0.8 ms for each replica, so 350 a second to 40 replicas would take eleven cores.

| Option | Against |
|---|---|
| Send the entries bare, and fill the gap with a copy | Not built. The replicas would load by hash through their relay meanwhile, as whole chunks, which is a new loop |
| **One shipment for all the bundles of a ref in a span of the log** | The link rests for 100 ms to gather them, and other changes wait for that |

Small bundles have their own window. In one with the long ones, a single long commit on a busy branch would have had all that follow it detached.
In the simulator, commits of 5 kB at twice a link's rate for 10 s left other changes under a second behind, where they had waited for the whole backlog of 11 s.
The first version was not whole 22 s later: with its entries on time the relay no longer counted as behind, so its extra feeds went on sending the flood.

## What is left

- A flood of commits under 14 KiB that is spread over more than about eight branches still delays other changes: by 3 to 7 s with the brake, and by its
  whole backlog if only a minority of the relays is behind.
- The first three seconds of a burst are not braked.
- Refs take turns, so a bot that writes each commit to a new branch takes most turns. That delays the data of other commits over 14 KiB, and no entry.
- A cluster whose only relay trickles has its big writes slowed to one a second for each connection.

## Corner cases

### Detaching bundles, and slowing writers

**Entries go first.** A link carries at most 256 KiB of bundles over 14 KiB that its follower has yet to confirm, plus
the most that it has lately delivered in 150 ms. Beyond that the upstream **detaches** them: it sends the entry at once, and makes
a shipment of the bundle when the follower asks. Smaller bundles have three windows of their own: for the refs that flood
the link, for other bundles of over 2 KiB, and for the rest. A tenth of a second's worth makes a shipment, which is for all refs if over
four take part. A full window detaches nothing on a link of datagrams that has had no backlog within 150 ms. All bundles are detached while entries have waited 200 ms to be sent, and each window shrinks to 16 KiB while the follower is
a second behind. Refs take turns among the shipments. So a writer that outruns a link
delays the data of its own branch, which is read through meanwhile, and no other change. A read [pulls its branch forward](a-read-pulls-its-branch.md) if that lacks at most 64 bundles. The follower asks for 64 of a ref's
shipments at a time, so a backlog of any length crosses the link once. That [does not hold](../docs/known-issues.md) for unsigned entries. Bundles stay with their entries on a link of under 5 ms
to a replica, and while a follower catches up quickly. If that takes over 4 s, or the follower is a replica on a far link, or it subscribes
while it is late, lacks data or is 8,192 entries behind, the last 56,000 entries go first too. So [a node that returns](a-quick-return.md) soon serves.

**Writers that outrun most relays are slowed.** Once over half of the relays lack a write that is 3 s old, a voter holds
back each confirmation: by a second for each 256 KiB of the write, times the seconds of backlog beyond 3, and never by over
a second. A one-row change waits under 50 ms. A relay that is stale or makes no progress counts as keeping up, and one that is
silent does not count. So one slow relay slows nobody, unless it is the only one, and no follower stops writes.
