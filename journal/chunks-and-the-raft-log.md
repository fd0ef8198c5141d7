# Chunks and the Raft log

A write is confirmed when its entry *and all that it reaches* are durable on a majority. The cargo is durable through the Raft
log. The rest is in the store, which flushes lazily and collects garbage, and differs from voter to voter.

## When a cargo's chunks become present

I weighed three designs, and built only the last.

1. **Admit them on receipt.** Then a later write can rest on a chunk that is present only through an entry that Raft takes back,
   or never appends. After a power loss nothing restores that chunk. Tracking such chunks means a store sync whenever a write
   rests on an unapplied one, which on a busy branch is most of the time.
2. **Append at once and withhold the acknowledgement** until the chunks are there. The voter could then win an election with an
   entry whose chunks died with the old leader, and could neither commit nor drop it.
3. **Keep them out of the store until the entry is applied**, lease everything else, and hold the append until that succeeds.
   A write that rests on the one before it waits for that to be applied, which is soon, as its writer saw it committed.

Entries that are already committed skip the check. Otherwise a voter catching up on one branch would need a sync for each entry.

One gap remained: chunks that a pull has admitted are present a moment before they are durable. The log's writer therefore calls
`SyncAdmitted` first, which does nothing unless there are such chunks.

## What went wrong

- A fault test damaged the leader's only copy of an orphaned commit, and then created a branch at it. The leader's index said that
  it had the chunks, so it appended the entry. Neither follower could get them, and **no write was ever confirmed again**. Now
  followers say so, and after a second the leader drops its own uncommitted entries, which nobody else can have committed, and
  steps down. My first version did that while an apply was under way, and the simulation applied an entry twice (seed 1277).
- A held entry was checked again for each message that arrived behind it, under the core's lock: 10% of all CPU with 64 writers.
  It is now checked again only after something was applied or fetched.
- Looking up every child of every new chunk, at the check and again at the apply, was 27% of CPU. A cargo's delta names the chunk
  that it was made from, and that chunk vouches for the children that the two share. With both changes 64 writers went from
  2,900 to 4,700 commits a second, and 16 from 1,700 to 3,600 (three voters in one process, on a busy machine; cargoes also
  became deltas between the two runs).

## At most once

The plan was to put the term in each command and ignore one that lands in another term. Since only the leader of that term takes
the command, it cannot land in another, and the leader can remember in memory what it took. That also allows sending again
*within* a term, so a lost message costs 250 ms rather than an unknown outcome.

## Corner cases

### The steps of a write

1. The voter that the client uses packs the new chunks into a bundle, checks that it unpacks, and sends the proposal with
   it to the leader. The leader [dates](../docs/internals/primary-group.md#the-time-of-an-entry) it.
2. Before any voter appends it to its Raft log, it checks its checksum and that it has every other chunk that the write needs, and leases
   them against collection. It pulls what it lacks, and keeps at most 32 MiB of the waiting writes unpacked. Heartbeats and votes have their own connection and do not wait.
3. The voters sync their Raft logs in parallel. All that arrives during one sync shares the next.
4. Once a majority has it, each voter makes the log entry itself and applies it, even if its own sync is up to 256 MiB behind. All voters find the same conflicts at
   this step, and a write that conflicts makes no entry. The store flushes later: the Raft log is its write-ahead log.

### Big commits

**Big commits.** Between voters that are 20 ms apart or more, a bundle may have 1 MiB.
Chunks that are too many for a bundle go ahead as a [shipment](../docs/internals/replication.md#moving-a-change), to the
other voters and down the tree at once, while small writes go on. The proposal follows when a majority of the voters has
them on disk, and the other voters have 10 s more to take them. A voter whose copy fails is asked again, so the write is
refused only if no majority can take it at one moment. It also waits for the leader, which tries the other voters for the rest once one has had all for 2 s.
From 32 MiB on, the writer also waits until all live followers have them. Once half of the followers have
them, the rest get half as much time again. The whole wait is at most 1 s plus 1 s for each 16 MiB. A follower that is
still behind then reads through. A voter that gets the entry first takes the rest from the leader, so it does not wait
for the voter that made the commit, which may have died. If that takes over a second, it tries the other voters that have
applied the entry, and takes most from the quickest, by hash if that has lost the shipment. A push or a mirror may build on chunks that only its own voter
has, so a majority first fetches what it lacks of those.
