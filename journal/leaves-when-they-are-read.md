# Leaves when they are read

**Problem.** [At full size](where-the-time-goes.md#at-full-size) a replica needed its whole core at 200 changesets a second. For each of a changeset's 110 chunks it read a base, built, hashed and flushed.
[The profile was flat](a-follower-does-less.md#where-the-cpu-goes), so only leaving work out could help. The target was 2 ms for a changeset, from 4 to 6. **It fell by a third, and misses that.**

## The options

| Way | | |
|---|---|---|
| Write today's delta from the script | A delta has a leaf's shifted offsets, which follow only from its base. The origin could send them, but deltas took [four times the bytes](a-patch-of-the-tree.md) | not built |
| **Store a leaf's script, and make it when it is read** | The patch must name the leaf's address, or its parent cannot be made | chosen |
| The same for the nodes above the leaves | A leaf's source is named by its place in the old parent, so that must be read anyway, or 20 more bytes be sent for each leaf | not built |
| Name the leaves of every patch | A quarter more bytes at 15 a second, where a follower's CPU is idle and the link is part of the p99 | only replayed |
| **Name them only in a rush** | A quiet cluster sends and stores what it did. The benchmark at 15 a second peaked at under half of the threshold | chosen |

Each origin counts only its own commits. So three that share the writes evenly begin at three times the rate.

**Who says that a script is right.** The commit's hash proves a leaf's address, but nothing about a script that nobody has run. A checksum would stop wrong bits, and still let a relay plant scripts that fail only
after a promotion. So the signed entry has a hash of the bundle, for 20 bytes. Any other bundle is made in full, as before. The origin has run each script, and the other voters make every leaf against its name.
That also lets the origin simply say which chunks have no children, so the store needs to know nothing of nodes.

**Chains.** Four spare bits of an index entry hold a script's cost, so bounding a chain reads no record. The cost is a sum over the sources, since a merge's leaf has two and a depth would allow 2^depth reads.

## A store by itself

A program replayed 1,800 real changesets with their merges, on 2 million points. The commit "Keep the scripts of leaves on followers, with a replay of a real log to measure it" has it.
Cells are three runs that alternated, on four cores of a busy machine. The reads are of edited leaves that only the page cache has.

| Highest cost | CPU for a changeset, ms | Stored, kB | Allocated, kB | A read: median, µs | Its p99 |
|---|---|--:|--:|---|---|
| No scripts | 4.4, 4.6, 3.2 | 76 | 990 | 10, 12, 8 | 29, 38, 24 |
| 3 | 3.4, 3.1, 3.2 | 65 | 640 | 32, 30, 29 | 127, 75, 79 |
| **7** | 3.0, 2.9, 2.2 | 55 | 600 | 34, 35, 25 | 106, 103, 83 |
| 15 | 2.8, 2.7, 2.2 | 52 | 580 | 43, 35, 27 | 243, 208, 114 |

The bundles grew from 4.8 to 5.9 kB. With 15, `verify` took 3.4 s, not 2.1.

**My wrong guess** was 1.6 ms, from a trial that took 1.3. Only 54% of the chunks are leaves that can wait. The nodes just above them are 30%, and as big. On a bigger map more leaves have such a node to themselves, so the gain is less.

## The whole load

These are three alternating runs of each on a quiet machine with 32 cores, offered 300 changesets a second on a million points. The highest cost was 15, and a gap kept no scripts. CPU includes the readers.

| | Before | With scripts |
|---|---|---|
| **Loopback:** two replicas with a cache of 32 MB, and 2,000 queries a second | | |
| A relay's CPU for a changeset, ms | 6.8, 6.4, 6.3 | 4.4, 4.2, 4.4 |
| A replica's | 8.9, 8.5, 8.4 | 7.2, 7.0, 7.3 |
| The origin's | 25, 24, 23 | 24, 22, 24 |
| kB sent for one | 5.6 | 6.9 |
| A replica's memory, MB | 668, 571, 593 | 554, 494, 468 |
| A query's median, ms | 2.5, 2.1, 2.1 | 1.9, 1.8, 2.0 |
| p99 of the lag | 244, 191, 229 | 166, **825, 732** |
| **Lossy links of 80 ms:** six relays and twelve replicas, which fill the cores | | |
| Changesets done a second | 171, 167, 173 | 214, 218, 208 |
| A replica's CPU for one, ms; its memory, MB | 7.2, 7.3, 7.2; 345 | 5.3, 5.2, 5.5; 197 |
| p99 of the lag, s | 7.1, 7.9, 7.3 | 3.5, 3.8, 4.1 |

**At 15 a second** on lossy links the p99 was 83, 82 and 78 ms, against 75, 74 and 76. With the order of the programs turned round, on a busier host, it was 92, 91 and 76, against 91, 81 and 78.
So it was higher in five of six pairs. I found no cause, since a count of that load showed no rush. A p99 of 420 changesets is its fifth slowest, so longer runs must decide.

## What failed

- **A gap closed too slowly.** Three of six runs on loopback had a stall of about a second, and none of six before. Stacks from one showed queries waiting for the backlog behind a shipment.
  That backlog was still made in full, now from bases that take several times as long to read. So a gap keeps scripts too, and the highest cost is 7.
  Six more runs had no stall, and a p99 of 96 to 220 ms. They also had other work on merges, which may have removed the shipment.
- **A query read rows that the next chunk had overwritten.** A node is encoded from the end of its buffer, and a query puts its next chunk just behind the start. The hash was right when it was checked.
  All the store's tests passed, since their format has no nodes. The benchmark's first run found it, and a test with real tables now does.
- **A circle overflowed the stack.** If a leaf comes back during a pass while its first copy is damaged, its script may lean on a delta on itself. Scripts and deltas each had a bound, but each began the other's anew.
  An independent, model-run review found this and the next. The depth of deltas is now carried through scripts.
- **A pass ran out of disk.** It set 4 kB aside for each script that it would store whole, and wide rows make leaves of many times that. It now goes by the biggest record under the script.

## What is left

- The nodes above the leaves are most of the remaining work.
- Detached bundles, shipments and copies name no leaves that an entry vouches for. They are made in full, from slower bases.
- A leaf that is read after every edit costs more than it did, as its chain is run each time. The latest version in memory could end that.

## Corner cases

### Scripts

While a voter's commits make over 5,000 chunks a second, its patches name the addresses of their leaves, and the signed entry has a hash of
the bundle. A relay or replica then stores each such leaf as its **script**, the part of the patch that makes it from up to eight others.
The leaf is made and hashed when it is read, which takes about three times as long. If the hash is wrong, it is fetched again.

A read runs at most 7 scripts: a leaf that would need more is stored whole. Collection treats their sources as it does bases. Voters, archives,
and followers with `keep` make every chunk at once.
