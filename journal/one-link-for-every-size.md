# One link for every size

All figures are rough: single runs on six cores of a busy machine, which the nodes, the links and the clients shared. Links have real packets, 80 ms,
100 Mbit/s and 1% loss. Times are p50/p99 in ms, until a change is readable on the last replica. "The mix" is inserts of random bytes on one branch, with a
median of 2.5 kB and a p99 of 400 kB, from a rig that is not in this repository.

## The problem

Only records of up to 14 KiB took a [short cut](the-log-takes-every-good-path.md). Anything longer went down the listed tree, at 40 ms a hop, and a relay then sent
a record to each of its replicas. The roofline is one link's delay, plus that link's time for the bytes: 75 ms for 400 kB. For 40 replicas, 256 KiB take 84 ms of a relay's 1 Gbit/s.

## Three designs

| | Shipments (`7dc86c51`) | The stream (`fa034d9b`) | **Both, by size** |
|---|---|---|---|
| A commit stays in its record up to | 14 KiB | 2 MiB, passed on in pieces | 256 KiB |
| From a relay to its replicas | a [tree of siblings](siblings-in-a-fixed-tree.md) | a copy each | that tree; records by way of six couriers |
| A small change can wait for | nothing | 170 ms of link, and 670 of the relay's uplink | 21 and 25 |
| The mix at 12 a second from `COMMIT`, six regions; p90 and the p99 over the limit | 74; 90 | 65; 176 | **58; 60** |
| The mix at 200 a second, two regions | 212/2,085 | **74/621** | 61/615 to 78/1,073 in five runs |
| Confirming those | 84/1,995 | 3/88 | 3/78 to 4/134 |
| Real edits on ten branches, to 40 replicas at 200 Mbit/s a node | **107/576** | 124/1,213 | 117/637 |

Before any of them the first run gave 105 and 132, and the second 249/2,730. The limit at 200 a second is 200 to 290. The stream had no pieces yet in the first
run, but had the couriers. The last run was short of CPU, and came before bundles were patches, so it shows only the order.

All three share the short cut and the holds below. So they are not quite the [earlier](unreleased/short-cuts-for-every-size.md) trials: in particular, shipments here do not
[ride in the Raft log](unreleased/short-shipments.md), which is why they confirm so slowly. With that, the earlier trial had a p99 of 1 to 1.7 s at 200 a second.

Each of the two loses one row badly. The third is near the best in both, and leaves the voters alone. Pieces would save it only a relay's time to unpack 256 KiB, so they went.

## The short cut swaps with the parent

In the earlier trial of the stream the parent went on sending everything, which cost a quarter more bytes, and halves a link that a region shares. Here the short cut gets
the parent's subscription, and the parent an extra feed's. The bytes stayed at 297 kB a change, against 300. I had expected every rule about parents to need a twin. One was enough:
a short cut that falls behind the parent is dropped. In the simulator one that is cut costs one commit 0.5 s.

The earlier trial timed its short cut, to set the longest shipment that is worth a voter's uplink. By its own table that gains little either way, so the limit is a constant.

## The cliff at 200 a second

| Step | The mix at 200 a second |
|---|---|
| Short cuts; reads wait for a shipment that is about to come; only the last entry is held, for 80 ms | 1,939/7,516, and 449/3,309 |
| Later moves of the same refs are held too, and the window for detaching remembers its peak | 361/2,708, and 72/573; one later run 3,413/8,787 |
| The shipments of held entries are asked for at once, and prompt detached bundles widen the window | the five runs above |

The second row's 573 also had longer holds and quicker hashing. A trace of the first row showed no load by hash, and all data in within 0.4 s. But once entries show ahead of their chunks, *every* read of that branch waits
for the newest of them. Each took 200 ms, sixteen connections served 80 a second, and the clients queued for seconds. So the cliff was never only reads that chase a gap. The earlier trial
found that holding gains nothing, since at this rate a later entry ended each hold within 5 ms.

With several busy branches, another branch's entry still ends a hold. Reads of the branch with the big commit then wait for it, and the others do not.

## Couriers for long records

Detaching a long record for the siblings' tree would have needed no new code. But it costs each replica a file and a stage, and opens a gap whenever another entry follows. The
[couriers](a-region-under-strain.md) of a far region keep order and deltas, for one signature. So near replicas use them too, for long records alone. This is the difference between the last two columns
of the last row, together with the shipments above 256 KiB. They [have since come to carry every record](near-couriers.md).

## What I got wrong

- Counting a detached bundle at a third of its size, so that a free link would stop detaching. On a narrow link other changes then lagged by 6 to 12 s.
- Holding detached bundles whenever the last one had been prompt. The first few are prompt on any link.
- Any change in the list of sources made a download ask again, and receive what was on its way twice. That was old, and showed once the round trip was in the list.
- A new subscription got a new window. A relay that woke from a pause subscribed twice, and was sent ten bundles that it had.
- With a short cut, a relay can have a commit that its parent lacks. If the two listed each other and the voters were then lost, the parent never asked for it,
  since that link was a cycle. The simulator found it in one run of thirty of one seed.

## What is left

- The mix at 200 a second is 2.3 to 4.2 times its limit, and a relay's link carries 1.35 times the rows' bytes. At 350 a second on one link it gave 143/2,024, with a limit of 373.
  That was not traced.
- 1 MB from `COMMIT` on one link gave 160/175, with a limit of 122.
- Each shipment costs the voters a connection and a flush, and its branch's writers wait for that.
- A relay does not pass on what it holds, so holds can add up over hops.

## Corner cases

### Patches

The voter at which a commit is made encodes its new chunks once, as a stream, and every hop forwards the same bytes.
The stream is mostly a **patch**, which says which entries leave each node of a tree and which bytes enter it. The tree's
editor tells that, and only other nodes, such as a push's, are compared. It names no address that the receiver can work out, and
gives coordinates as decimals: a scattered delete costs about 8 bytes for each index, and an indexed point 9. A node that lacks an
old chunk cannot make the new ones above it, and loads those by hash. A merge's patch also draws on the merged branch, so no row travels
twice. `model/patch/patch.go` has the format.

A follower makes and hashes each chunk ([in a rush](../docs/internals/storage.md#scripts), a leaf only when it is read), checks that each child is present, shows the entry from memory, and writes it to
disk within `sync_interval`. An entry with a long patch is [shown first](../docs/internals/storage.md#showing-first), and so passed on
before its chunks are made. So is a short one at a quiet relay. A relay's followers each have a
cursor into its log and no queue, so a slow one reads from disk and delays nobody.

### Bundles and shipments

A short stream travels with its entry, as its **bundle**. One of over 256 KiB, or over 48 MiB when unpacked, is a
**shipment**: it goes ahead of the entry on a connection of its own, and the entry's bundle only refers to it.
A **dense** patch, whose chunks are four times as long, stays with its entry up to 1 MiB.

- An upstream pushes a shipment as soon as it begins, and passes on each part of up to 64 KiB as it arrives. So a commit
  of any size crosses the tree in the time of the slowest link. The chunks become present in one step, when all are
  there.
- The parts wait on disk, so a node's memory does not grow with the commit, and the files that they wait in
  [become the packs](../docs/internals/storage.md#from-memory-to-disk). They have the same offsets on every node, so a follower goes on
  from another upstream where the last one stopped.
- From 32 MiB on, the writer waits for the followers, so that they have a release's data when it shows. See
  [the primary group](../docs/internals/primary-group.md#a-write).
- Voters and relays keep the latest 512 shipments, up to 1 GiB, until the floor passes them. A follower that catches up
  takes them from there.

### Loads by hash, and stalled sources

Nothing depends on a shipment's arriving. Whatever it does not bring is **loaded** by hash, as whole chunks. A node that
lacks a chunk passes the request to its parent, and shares it with its own loads. A load of bulk that is called off ends
at its source too.

A source that says that it is alive and gives no data has **stalled**, as when its disk hangs. The node then asks its
next upstream: after 1 s for a query, 5 s for a fill, 10 s for a shipment whose entry has come, and 30 s for a copy. It
asks the stalled one last for 30 s. But a replica bears with its courier, or its only near relay, while that waits for
its own upstream and is getting other data from it. Such a node passes up no request of a replica's fill while its own fill is getting
data, so the chunks cross once.

### Entries whose data is late

| Case | What happens |
|---|---|
| An entry comes before its shipment has ended | The follower **holds** it back, with later entries that move the same refs, so reads get the state before it at once. Any other entry ends the hold, and so do 600 ms, or a sixteenth of `max_staleness`. The follower then shows the entries and [reads through](../docs/internals/replication.md#reading-through). It holds nothing for a shipment of over 8 MiB, or for detached bundles on a link that has not proved quick. |
| Small commits follow one that is still missing | Their bundles wait in memory, up to 32 MiB, and are stored once it has come. So the gap closes however fast they come. |
| Shipments follow one that was lost | They wait on disk until it has been loaded by hash, so that none crosses the link twice. |
| A branch is deleted while its import is on the way | A replica stops the shipment, unless a later entry may build on it. A relay keeps history, and goes on. |
| The entry needs chunks that the follower pruned | It shows the entry, and loads them. |
