# A quick return

**Problem.** A region that had missed 45,000 changes refused reads, or gave old ones, for 16 to 25 s after its link was back. A profile showed one goroutine that made and hashed each commit's chunks
in turn, at about 5,000 entries a second. An empty replica is ready in a second, since it shows a snapshot and reads through.

## Options

| Option | Verdict |
|---|---|
| Take a snapshot, and fill in the log behind it | [It lost once](catching-up.md): four times the bytes, and the change feed has a gap meanwhile |
| Unpack different refs side by side | Not built. A trunk has half of all commits, and here all |
| **Send the missed entries without their bundles, which follow as shipments** | Built. That was already done for the last 8,192 entries, after 2 s. The feed never has a gap, and the bundles cross once |

## What each step gave

A relay and two replicas miss 30,000 changes. Each row adds to the one before, and is one run on four to six busy cores, so only the causes are firm.

| Step | All are current after | What then stood in the way |
|---|--:|---|
| Before | 22 s | Unpacking |
| From 8,192 entries behind, the last 56,000 go first at once | 8.1 s | Signatures took 57% of a replica's time. The data came at one shipment for each round trip, since the follower looked 64 *entries* ahead and a shipment had 200 |
| One signature proves the entries that came with it; it looks 64 *shipments* ahead | 6.6 s | All showed the head after 2.5 s, and then no chunk came for 5 s |
| Connections for chunks are dialled again when the link for entries has been | 10.9 s | Data came at once, and took the four cores from the entries |

The five seconds were TCP's: the connections for chunks had survived the cut, and waited for their next retransmission. Only the link for entries had been replaced.

An entry's hash covers the one before it, so a signature on the last of a run proves all. A record waits for the next only if that is in the connection's buffer already, so a lone entry waits for nothing.

## All together

The region misses 45,000 changes. These are three alternating runs on 16 cores, whose host kept them waiting for up to a third of the time. *Current* means that a read of a new change ends within a second of it.

| Seconds after the link is back | `da4e7e51` | `1003310b` | Target |
|---|---|---|--:|
| All replicas are current | 13.1, 18.7, 14.4 | 12.9, 12.4, 9.3 | 3 |
| All nodes have all data | 21.8, 29.1, 40.1 | 16.3, 17.9, 16.0 | |

**The target is missed by far.** I had expected 4 s, since the entries are in after 2.5. But each new commit then lies on top of the gap, so each read walks its tree across the link that the bundles are filling. I take that
for the cause, and did not trace it. The next thing to try is to fetch the heads' trees by hash first, so that new commits can be unpacked on them.

## What it costs

The node shows changes whose data it lacks, so until the replay is done its reads of them cross the link. Before, it refused them or answered from the past. The replay itself is no quicker.
