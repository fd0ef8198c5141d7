# The stages of a copy

The aim is 1 GB/s. **It is missed: a copy went from 340 to 520 MB/s.** Unless it says otherwise, each figure is one run on an idle virtual machine with 32 cores, of
`bench --system relaychain --scenario new-replica --primaries 1 --branches 10 --history 40 --data 3GB`, or 2GB.

## The roofline

That disk takes 2.1 GB/s from `dd`. Both ends together spend about 20 s of CPU on a GB, which 32 cores could do at 1.6 GB/s. So what counts is that no serial stage takes over 1 s a GB.
On busy cores, a profile gave 1.6 s for reading, encrypting and sending, and 1.9 s for receiving, decrypting and writing. The walk that admits a commit came after both.

## What was built

| | MB/s |
|---|--:|
| Before, on ext4 and on a tmpfs | 336, 339 |
| **Lanes send side by side, parts are written beside the next receive, and twelve cores admit** | 528, 490, 516 |
| With that, the source looks up a node's children together | 542, 501, 524 |
| And lanes are received side by side | 503, 570 |
| And those goroutines and the signers are woken on cores of their own | 393, 452 |
| The third row with parts of 256 kB | 575 |
| The third row with longer queues and segments, and more packers and unpackers | 317 |
| With both of those | 556 |
| The third row with an eighth of the garbage collections | 525 |

Only the second row is kept; its three changes were not timed apart. The next two are in the commits "Look up the children of a copied node together" and
"Receive the lanes of a quick link side by side".

Segments are longer than a TLS record only on a link that has delivered 200 MB/s, so slower links send what they did. Nothing changed in what is signed, saved or checked.

## Where the time goes

I guessed in turn at the hand-overs between goroutines, the garbage collector and the receiver. A trace and a profile of the fourth row then showed the origin's spool. Its one writer was busy
for 81% of the time, and the stages before it waited for it. Seconds for a GB, at 521 MB/s:

| The writer of the origin's spool | |
|---|--:|
| `write` to the page cache | 1.36 |
| `statfs`, for each part | 0.15 |
| Its own work and locks | 0.10 |
| Waiting for a part | 0.20 |
| The rest, such as waiting for a core | 0.11 |
| **All** | **1.92** |

The other serial stages took 1.0 (the source's walk), 0.55 (sending), 0.4 (receiving; 1.3 without the fourth row), 0.95 (the receiver's writes) and 0.8 (reading those back).
So 1 GB/s needs a spool in several files or [none](../a-copy-is-the-packs.md), the two changes that were taken back, and then a little more from three stages. Why a write costs three times
what `dd` pays was not found. Memory that the virtual machine touches for the first time is my guess.

## Sharing after a short log

An empty node replays a log of up to 32 entries. When it meets a big commit there, whose shipment is long gone, its gap is short, so it loaded that by hash, and alone.

| Option | Verdict |
|---|---|
| Never replay | Not built. Every follower of a new cluster would begin with a snapshot |
| Take a copy for any gap in a small store | Not built. A node that restarts would take all its data again |
| **Take the shared copy if this process began empty, is whole only within those entries, and has under 32,768 chunks** | It takes those few again. So does a follower that loses a shipment so early in its cluster's life, and then later shipments may come twice too |

`bench --scenario empty-replicas --primaries 1 --relays 1 --replicas 40 --two-upstreams 0 --branches 5`:

| `--data`, `--node-rate` | Copies that left the relay | Time, over one link's |
|---|--:|--:|
| 20MB, 100Mbit, on three overloaded cores: before | 27.5 | 30 |
| The same, now | 7.3 | 21 |
| 200MB, 100Mbit, on the idle machine | 1.12 | 2.43 |
| 60MB, 20Mbit | 1.04 | 1.63 |

**By bytes the aim of 1.5 is met, and by time it is not shown.** The third run kept about 24 cores busy. In the last, the benchmark's own process, which forwards the packets, took six, and the last replica first
answered after 3.2 of the 39 s. What the other 12 s beyond one link's 24 went to was not traced.
