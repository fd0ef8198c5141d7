# The upkeep of many chunks

2 TB are about 600 million chunks. Tiny ones reach a third of that count in 16 GB, and show which costs grow with it.
All figures are rough: single runs on three busy cores.

## The curves

`go test ./internal/store -run 'Scale(Intake|Upkeep)' -scale -v -timeout 0 -store DIR -intake 180000 -chunks N`. No disk at hand had room, so the files were on a tmpfs.
200 commits a second flowed.

| Chunks | 2 million | 20 million | 200 million |
|---|--:|--:|--:|
| On disk, MiB | 183 | 1,549 | 15,417 |
| A start that replays 3,000 commits, ms | 25 | 20 | 10 to 24 |
| `verify`, s | 3.1 | 36 | 646 |
| Its live heap, and more disk, MiB | 58; 156 | 69; 1,601 | under 242; 15,632 |
| A full pass without pauses that finds no garbage, s | 1.8 | 36 | 335 |
| Its live heap, MiB | 8 | 15 | 43 |
| One that removes a third, s | 4.9 | 49 | 617 |
| Its live heap, and more disk, MiB | 11; 103 | 16; 1,030 | 44; 10,313 |
| The slowest commit during any of these, ms | 4 | 13 | 33 |
| A pass that chooses deltas too (`-hurry`), s | 28 | 222 | not run |

The 242 MiB include the test's own record of 130,000 commits, which it now drops. A commit's p99 was under 0.5 ms in the first three kinds of work.
With their pauses, and without commits, passes over 0.3, 3 and 30 million chunks took 1.1, 20 and 294 s, and with garbage 3.2, 43 and 576.

The pass that chooses deltas at first took 1 GB at 20 million. That was the test's fault: its format did not call its chains commits, so the walk took them for
a tree 67,000 levels deep. As commits they take 56 MiB.

## Verify in the order of the disk

`verify` went by the index, which is random in the packs, and looked up each child, which is random in the index. That is up to 1.2 billion random reads for 2 TB:
days on a disk that gives 3,000 a second.

| Option | Verdict |
|---|---|
| Read each pack, and hash what is there | Records have no lengths, and garbage lies between them |
| Scan the index once for each group of packs | Not built. With 128 MB of entries at a time, 2 TB take 150 scans of 27 GB |
| Keep more random reads in flight | Not built. It does nothing where reads a second are rationed |
| **Sort the entries by place, and then the children by address, outside memory** | Chosen. A spool gives the file and the account of room |

The order only saves time. So a sorter that finds no room visits what it has and begins again, and a full disk needs no second way.
Any chunk that is not as it should be is read again as a query would, which also mends it. No look-up of a leaf passes the filters any more, so those have a scan of their own.

| | Before | Now |
|---|--:|--:|
| 1 GB in 300,000 chunks, with the packs dropped from the page cache 200 times a second, on one core | 54 s | 6.7 s |
| Reads of packs for 8,421 chunks | 8,423 | under 84 |
| Tiny chunks in memory, µs each | 3.9 at 30 million | 1.8 at 20 million |

Hashing eight chunks together came with it, and was not timed apart. The price is 60 MB of heap, and 80 bytes of temporary files a chunk. The base of a delta is still read by itself.

## What is left

A pass that rewrites a pack moves its records in the order of their addresses. On the cold store above, with a third of every pack dead, it took 41 s, where marking took 1.7.
That is 0.2 ms a record, or 22 hours if a third of 2 TB died evenly. The sorter could order those reads too, but the new places must then be sorted back, which needs room
just when a pass must work without any. Data that came together mostly dies together, and a dead pack costs no reads, so that was not built.
