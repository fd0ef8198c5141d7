# A copy is the packs

*This describes [work that was never released](README.md), and not the product.*

## The problem

At `9cc68fa` [a copy was a replay](../a-copy-is-a-replay.md) of commits. It was small on a link, but:

- It had three serial stages: the sender's walk, the receiver's `Apply`, and the second walk that admits a big commit.
- Its bytes were not the bytes of any pack, so it needed a spool at its origin, and was cut at 4 GB. The rest came by hash, for each replica alone. So 40 replicas of 2 TB would
  have taken a week of their relay's link.
- A restart in a big commit lost up to 30 s, and sent the rest by hash too.

## The roofline

For 2 GB of records, from profiles with both ends in one process, on six cores of a busy machine. A stage that must be serial is marked.

| Stage | CPU seconds | |
|---|--:|---|
| List the records | 0.3, estimated | and 12 µs for each chunk of history, which must be rebuilt to compare its children |
| Read them, check their sums, and SHA-256 for the signatures | 3.0 | |
| Read them again for the link | 1.4 | serial |
| TLS and the socket, sending | 1.6 | serial |
| The same, receiving | 1.4 | serial |
| Write to the page cache | 1.1 | serial |
| Unpack, and SHA-512 in eight lanes | 2.5 | |
| Index, and find every child | 0.6 | serial |

So one stream is bound to about 1.3 GB/s by its slowest serial stage, once no two of them share a goroutine.

## Options

| Way | For | Against |
|---|---|---|
| Tune the replay | No new format | It was tried, and gained nothing. It still needs its spool |
| Send the files (`cmd/rawcopy`, in `journal/machines.patch` at `aba3ea1`) | No walk. Four to seven times quicker than the replay | 1.7 times the bytes for history, with garbage and a relay's log. It serves no resync, so the replay would have stayed |
| Many short copies, each shared | Small spools | Each begins with a walk over all commits. Replicas that start a minute apart never meet again, and each group takes a copy of the link |
| **The wanted records as they are stored, children first** | One way for all links and all gaps. Every node that took the stream still has it, in its packs | The sender must walk. Stored deltas are larger than the edits were |

Only the first two and the last were built. Three things make the last one work.

**The size on a link.** A store keeps each version as a delta on one base, so the deltas of a line repeat each other. Zstandard on each link takes that out again: 60,000
commits are 121 MB as records, 70.1 MB on the link, and were 81.1 MB as a replay. It is per link because the spool must stay a pack. The default level gains 0.6% over the fastest there, for 1.1 s
of a serial stage against 0.44. On a resync of 1,000 commits it gains 4% (404 kB against 421, where following took 412). So only the first 16 MB get it.

**No spool at the origin.** The sender keeps the places of the records: 12 MB for a copy of 2.1 GB with 40,000 branches.

**Children first.** Each prefix is then whole, so it can be admitted at once, with no second walk and no saved stage. The chunks that nothing received points at, the tips, are exactly the haves
with which any other node can go on. So a resumed copy is a lagging node's copy, and needed no mechanism of its own. The points of admission depend only on the stream, so replicas
that are interrupted together have the same bookmark, and share again.

## Figures

Three alternating runs of `9cc68fa` and `f16bb9e`, all given, on data that `9cc68fa` stored. Relay and replica shared six cores of a machine whose other cores were overloaded, and the files were on a tmpfs, since its
disk was too busy to time. The command is `bench --system relaychain --scenario new-replica --primaries 1 --binary ...`, which checks every answer. Times include starting the replica.

| Seconds until whole | `9cc68fa` | Now | Ratio | CPU seconds of both ends | MB on the link |
|---|---|---|---|---|---|
| `--data 2GB --branches 10` | 8.49, 8.64, 8.49 | 4.09, 4.19, 4.04 | 0.48 | 31, now 18 | 2,018, now 2,019 |
| `--data 2GB`, with 40,000 branches | 12.61, 12.22, 12.32 | 5.52, 5.54, 6.26 | 0.45 | 53, now 26 | 2,054, now 2,036 |
| `--data 50MB --branches 10 --history 60000` | 5.88, 5.62, 5.52 | 2.29, 2.48, 2.37 | 0.42 | 21, now 11 | 81.5, now 70.8 |

On such cores PostgreSQL 15's `pg_basebackup -c fast` of 2.09 GB took 2.83, 2.47 and 3.11 s, without TLS. `pg_verifybackup` took another 1.18, 1.24 and 0.86 s.
A replica's peak private memory was 131 to 209 MB, against 84 to 217. It is higher with history, and lower without.

**The target of 0.25, and of 1 GB/s, is missed.** Both ends together kept 4.4 to 4.8 of the six cores busy, so the CPU of the table above is the bound here, at 3 s for the first row. Under that load the serial stage that sends took
1.6 to 3.3 s by itself. What would lower the sum: signing the addresses of a batch in place of its bytes (1.5 s), reading each record once (1.4 s), and fewer system calls under TLS.

**A slow link.** The 60,000 commits with `--hops 2 --link-rate 100Mbit --round-trip 80ms` took 10.25, 10.54 and 10.64 s, and now 6.76, 6.63 and 6.78.

**Twelve cores.** The 60,000 commits took 5.55, 5.42, 5.23 s, and now 1.43, 1.5, 1.63. So that case is bound by cores.

**7 GB to three empty replicas** (`--scenario empty-replicas --data 7GB --hops 2 --replicas 3 --node-rate 1Gbit`), where one copy needs 57 s of the link. One run each, with the chain of siblings as it was before `3d6f7eb`.

| | Seconds | GB that the relay sent |
|---|--:|--:|
| Now, on twelve cores of its own | 72 | 7.4 |
| Now, at a load average of 100 to 300 on 20 cores | 198 | 16.4 |
| `9cc68fa`, at such a load | 419 | 19.7 |

Under that load the chain fell apart, probably because it struck members that stalled.

**A restart.** A replica and an emptied voter were each killed after 80% of a copy of 22.1 MB, and then took 5.5 MB, or 25% (`TestAFirstCopyGoesOnAfterAKill`).

## Wrong guesses, and what was found on the way

- **A source's records are as small as its commits were.** Not if it loaded them by hash, or an earlier release stored them. An existing test took 7.3 MB where following had taken 1.6. The export now remakes such versions as deltas.
- **Remaking is local.** A remade chunk may be the base of stored deltas. The receiver then had to fetch those by hash, and the copy of 60,000 commits took 153 MB and five times as long. They now move to the new base.
- **A filter of repeats is enough for the children.** It must start afresh with each section, or a pass could take a chunk that it still vouches for. With 40,000 branches each section then looked up most of a table's leaves,
  and admitting took 2.1 s of a serial stage. Now a delta's base vouches for its children: 0.8 s.
- **Present chunks are safe.** An emptied voter has no refs until the end, so a routine pass after a restart would have removed all that it had. No pass now starts by itself between two parts of a copy.
- **A lease covers the passes that are asked for.** None exists between a restart and the next intake. A full pass at that moment removed 569 of a replica's 574 chunks, and its relay then took 6.0 MB
  where 3.9 were left. `TestAnEmptyTreeSharesOneCopyThroughFaults/all_lose_power` failed in 7 of 100 runs, and in none of 200 with `b309e8f`, which skips the pass. Saving the tips as roots would let it free other garbage,
  but stores them twice. The price of skipping is that `gc --full` frees no chunks until the copy ends.
- **Legs can mark as they walk.** A merge in a later leg would then take chunks from an earlier one, and the prefix would not be whole. So legs only find, and one goroutine marks.
- A new node that replayed a log of a few entries had a short gap, and so loaded everything by hash.

## Write-back

Outside ext4, `WriteBack` was a full sync, because some filesystems ignore `sync_file_range`. It promises nothing, so it is now that call everywhere. A copy of 60,000 commits made 1,513 such calls
on xfs and on btrfs alike, beside about 370 real syncs, all nodes together.

## Left

- A copy is one stream, with one goroutine at each socket. More than about 1.3 GB/s needs several.
- History costs the sender more than the receiver, since it rebuilds each inner node and its predecessor.
- Making a copy does not wait for its link, so a copy larger than the page cache is read from the disk twice.
- A relay that keeps only a part spools a copy that it passes on, up to half of its spare disk. The copy then goes on from the bookmark.
- A node that replays a short log, and has over 1,024 chunks before the big commit, still loads that by hash.
