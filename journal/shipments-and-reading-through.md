# Shipments, and reading through

## The problem

At 1252a5d a node showed an entry only when it had every chunk, and passed on no chunk until it had them all. On links with a rate, that
one rule gave four faults:

| At 1252a5d | Why |
|---|---|
| A commit took 4 to 5 times one link's time down four hops | Each hop copied, admitted, and only then offered |
| Small edits were over a minute late, and reads were refused | Later entries waited behind the one that lacked chunks |
| An update of 300 scattered rows took 1,600 kB, and one of 50 rows 18 kB | Past 1 MiB a commit left its entry, and lost its deltas |
| 125 MB of 1.2 MB commits took 62 s to catch up on, and 1.5 s as 0.9 MB commits | Each commit was pulled alone, a round trip for each level of its trees |

The first design's [copy ahead](big-commits.md) had been measured only on loopback, where none of these shows.

## How the chunks move

Three ways were weighed. Only the last was built, so the others have reasons and no figures.

| Way | For | Against |
|---|---|---|
| The receiver pulls by hash, and relays pass requests up | No state at the sender. One path for everything | A round trip for each level. No deltas, since a hash does not name its base. A request for each chunk on each link |
| The sender walks the difference of two commits, for each follower | Nothing is stored. It serves any age of commit | A relay cannot walk what it has not admitted, so no cut-through. Each follower costs a walk and the deltas' encoding |
| **The origin encodes once, and all forward the same bytes** | Cut-through is a copy of bytes. Deltas survive. An offset means the same on every node, so a stream resumes anywhere | The stream must be kept somewhere, and somebody must prune it |

Keeping the streams durably, as part of the log, would have doubled every big commit on disk and made a second thing that no hop may
prune too early. So a **shipment is only a cache**. It lies in a file without a name, and may vanish at any moment. What it does not bring is
loaded by hash, which is needed anyway for first copies, repairs and queries. That is why the two are not the same logic twice: correctness rests on
loads and the store's admission alone, and shipments can only make things quicker.

A short stream and a long one have the same encoding. The only threshold is whether the bytes sit in the entry's record or are referred to by it.

## The log does not wait

With cut-through alone, a commit that a link cannot carry in 30 s would still stop a replica. So a follower applies the entry without its chunks,
notes the gap durably beside the log, and fills in behind. A query that meets the gap loads what it needs.

The alternative was to let the store hold a chunk without its children. That would have made every `Has` a walk, and collection unsafe. The store therefore
stays as it was: what is in it is whole. Chunks that were read through lie in a separate, disposable [cache](what-the-disk-cache-keeps.md).

An empty node, a resynced one and one with `keep` are the same case with a bigger gap, and needed no path of their own.

Pruning needed one addition. A node now reports the oldest position whose chunks it may still ask for, which covers its fills and its open
transactions, and the floor treats that as it treats a lagging node.

## What it gave

[The figures of that release](figures-of-the-second-release.md) have the runs. The first version met the target for the big commit at once, at 1.01 times one link's time, and missed the one for small
edits by far, since [the queue was in the link](keeping-the-queue-short.md). Forty replicas of one relay needed [siblings](siblings-in-a-chain.md).

An update of 300 scattered rows then spent half of the primary's time on making deltas, on one goroutine. Packing a record on several cores (`61993b1`) took its p99
over a link of 80 ms from 286, 236 and 261 ms to 133, 129 and 117.

**It has a price.** Every node writes a big commit twice, once to the shipment's file and once to a pack. On virtual machines of 8 cores, where a write to fresh page cache ran at about 280 MB/s,
those writes were nearly half of a replica's profile. There 301 MB reached four replicas on loopback 3.5, 2.2 and 3.1 s after `COMMIT`, against 1.9, 2.0 and 1.8 s at 1252a5d.
A replica could punch out what it has unpacked, but then it could not serve a sibling that is behind. That was not tried.

## Wrong guesses

- **A connection of its own keeps entries quick.** It does nothing once the link is the bottleneck.
- **Big requests make a first copy quick.** They do on loopback. On a slow link a relay answers a request only as its own source does, so the tiers
  overlapped badly: 2.04 times one link's time for an empty tree, and 1.64 once requests were sized by the link's rate. The rest was [their order](copying-in-one-order.md).
- **The simulator would pass the new code as it had the old.** It had run its own copy of the transfers. With [the production code](the-simulator-runs-the-real-follower.md) it found eight faults.

## Corner cases

### Reading through

A query looks for a chunk in the store, the disk cache and the transfers under way. For the first second after an entry has
overtaken a shipment of up to 8 MiB, it waits for that. It then asks the upstreams in turn,
beginning with its courier, or else the nearest sound one that holds all the data and is not [far](../docs/internals/replication.md#regions). It uses a connection that carries no bulk. It waits up to
10 s for a source, and then fails with error 1297. Every chunk is checked against its hash.
[Size it for 2 TB](../docs/guides/sizing.md#the-disk-cache) describes the cache. When a ref moves that was read in the last
10 minutes, the node fetches the replacement of each chunk that it had cached, and no others.

Once a transaction has waited for an upstream, it prefetches. A scan asks for the next leaves in its range, and for more
as it goes, so short scans waste little. Other loops first make their reads in a dry run, which only notes the missing
chunks, and then fetch those together (`internal/model/chunk/prefetch.go`).

- **Pruning.** A node reports the oldest position that an open transaction or a fill may still ask for, and the floor
  respects that like any [hold](../docs/internals/replication.md#pruning). Past the hold, or `max_log_bytes`, such a query gets error 1297. So may one
  that names a commit by its hash, if no ref reaches it.
- **Outages.** A fill waits out an outage for as long as it had been running, up to 5 minutes. After a longer one, or a
  restart, it [goes on where it stopped](../docs/internals/storage.md#from-memory-to-disk).
- **A full disk.** The node reports the problem `disk`, collects, and keeps serving by reading through. It tries again
  after a pause that grows from a second to a minute, and is at least four times as long as the failed try. Each try
  first empties the cache.
- A node that is not whole cannot be seeded from, and says so. One that keeps only some refs cannot be promoted either.
