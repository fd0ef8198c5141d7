# Sending a chunk as a delta

**Problem.** A one-row commit makes a new leaf and a new node on each level above it, in the table and in each index, and a new
table, root value, closure node and commit. Nearly every byte of them is already on the receiver. Sent whole and compressed they came
to 13 kB a hop, against a target of 4 kB.

**Choice.** The primary guesses which old chunk each new one replaces, and encodes it as an S2 block with that chunk as the dictionary.
The guess needs nothing but "list this chunk's children": the new target replaces the old one, and a new child replaces the nearest
child that its parent lost. So the replication core still knows nothing of trees. Every base is reachable from the ref's old target,
which any node that can apply the entry has. A node that lacks one all the same fetches the whole chunks by hash.

Two things were not built. A delta coder of our own was not needed, since S2's dictionaries do it in one call each way. Row-level
shipping would be smaller still, but every follower would then have to rebuild trees exactly as the primary did, and know the format.

## Figures

Whole chunks are commit 2453232. 240 replicas and 6 relays on a quiet 32-core machine, 200 MB, 10,000 branches, one-row commits only, no
queries, three alternating runs. Each change is also read on every replica, which is in the CPU figure.

| | Deltas | Whole |
|---|---|---|
| Bytes a change a hop, 200 changes a second | 746, 761, 787 | 12,865, 12,813, 12,826 |
| Replicas' cores at 200 a second | 21.8, 17.4, 17.1 | 17.2, 17.2, 17.2 |
| Relays' cores at 200 a second | 1.4, 1.8, 1.7 | 2.4, 2.3, 2.3 |
| Lag p50 at 10 a second, ms | 16.7, 12.1, 12.4 | 13.9, 13.2, 12.9 |
| Lag p50 at 200 a second, ms | 875, 55, 175 | 88, 54, 77 |

**The bytes fall 17 times, and nothing else gets better.** I expected less CPU on replicas: less to decrypt, and a base that is present
vouches for the children it shares, so they need no look-up. Reading the bases back costs as much as that saves. Lag at 200 a second was
worse with deltas in two runs of three, though those 4 s runs were at the limit of the machine's one disk either way. On loopback, then,
deltas buy nothing. They stay because real links are not loopback: a relay with 40 followers at 200 changes a second sends 6 MB/s instead
of 100, three days of catching up is 80 MB instead of over a gigabyte, and the Raft log and every relay's log shrink alike.

**What it did not fix.** Each node still stored the chunks whole. 240 replicas at 200 changes a second wrote about 600 MB/s, which was
all that the test machine's disk could take. [deltas-in-packs](deltas-in-packs.md) took that up.
