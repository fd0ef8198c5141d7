# One base for many deltas

**Problem.** 100,000 one-row commits in one line took 1,174 MB on a replica of `1252a5d`, with a table of 300,000 rows, although a relay's log
held each in 1 kB. [Deltas](deltas-in-packs.md) were kept only if their base was whole and already flushed. In a line of commits the base is the version before, so at best
every other version was whole, and with many commits in one flush nearly all were. A commit has about eight chunks and 15 kB.

| Option | Why not |
|---|---|
| Chains of the deltas that arrive | The current version is the end of the chain, so every query and every commit would follow it |
| Turn history into backward deltas during collection | All is first written whole, and a pass would have to know which chunk replaced which |
| **Encode the delta again, against the latest whole version** | chosen: the format stays, and a read still takes two records at most |

Only the last was built. If each version adds `g` bytes to the delta and a whole one takes `W`, a version costs least when the base changes at a delta of
`sqrt(2Wg)`. That needs no counter, and gave 2.0 kB of packs a commit. Counting by kind of chunk then showed that nodes of the commit closure cost 371 bytes a version:
their edits are in one place, so the delta hardly grows and the base never changed. Drawing lots by address, and deltas from 512 bytes instead of 1,024, brought 12,000 commits to 1.75 kB each.
S2's better encoder would have saved under 3% on inner nodes, so I left it.

| On a replica | Before | After |
|---|---|---|
| 100,000 updates: packs, index and log | 1,100, 33 and 41 MB | 211, 32 and 41 MB |
| 20,000 inserts | 192, 6 and 8 MB | 46, 6 and 8 MB |
| CPU for 12,000 updates, three pairs of runs | 3.01, 2.97, 2.77 s | 3.50, 3.49, 3.43 s |
| CPU for 100,000 point reads after those | 3.81, 6.03, 5.95 s | 3.39, 6.10, 5.95 s |
| Median lag at 200 edits a second on 20 branches, alternating on a busy machine | 8.4, 3.0, 4.2 ms | 3.1, 5.4, 4.9 ms |

The packs include 12 MB of table. The price is about 45 µs a commit, most of it in the flush, which no entry waits for. Moving a record during collection used to make it whole, which would have undone
all this, so it is now copied as it is. The old base is a chunk that no writer has vouched for, so the flush spares it. The crash model did not notice when I took that out, and a test of its own does.

## Corner cases

### Which chunks become deltas

A node stores a chunk of 512 bytes or more as a delta if it is an edit of another, and the
delta has at most half its size. The base is the latest version of the chunk that is stored whole, so a read takes one record or two, and
not a chain. In a line of commits the deltas grow, and a version is stored whole once that is cheaper than going on. A
flag in the index entry tells the two forms apart. A delta does not keep its base alive: the pass that removes a base
stores one of its deltas whole, and the others as deltas on that one, in the same step. If the disk has no room for that,
the base stays until a later pass.

A [bundle](../docs/internals/replication.md#moving-a-change) says which chunks are edits. Chunks that come in any other way wait whole in a
stage, and become deltas as it is admitted: the store compares each commit with its first parent. So a history takes
about the same room however it came.

A damaged base makes its deltas unreadable, until the base itself is fetched again from another node. So a chunk is lost
only if it, or its base, is damaged on every voter and on every relay that reports to them.

Earlier releases stored many versions whole. `relaychain gc --full` goes through the history of the
refs, oldest first, and stores such versions as deltas, up to two million in one pass. It takes about 0.4 ms for each
commit that it shrinks. The passes that a node starts by itself do not do this.
