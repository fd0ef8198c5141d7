# A copy in volumes

## The problem

[A copy](a-copy-is-a-replay.md) was one shipment, and a shipment stays on disk until it ends. So it was cut at 4 GiB, and each replica took the rest alone: 40 copies
of 2 TB through one link, or a week. A big commit that broke off was finished by hash, also alone. The target is 1.5 times one copy's time, at any size.

## Options

Only the last was built here. It was first written in 81774e5b, and then again on the released copier.

| Way | Verdict |
|---|---|
| [Send the packs](unreleased/a-copy-is-the-packs.md) | Twice as quick, but a killed copy began again in 8 of 15 runs. The cause was not looked for, so none of it was taken |
| One endless shipment, whose spool loses its start | Needs flow control on every link, between siblings too, where a pause looks like a slow sibling |
| Many short copies | Each walks the history again, and none can end inside a commit of 2 TB |
| **One walk, cut into shipments** | Chosen. Asking for the next volume is the flow control, and siblings, signatures and adopted packs stay as they were |

- **A node asks for a volume only when it has the one before.** Asking ahead would save a round trip in 500 MiB. But the next chain would stand still until the last had ended, and
  replicas would leave sound siblings. Each volume has a new chain, in the order of asking, so a replica is never referred to one that is behind it.
- **A bookmark is a way down the tree.** Every 128 chunks the stream names the addresses from the root to the next chunk. Any source can go on there after reading those few nodes.
  A count of chunks would make it walk a terabyte in silence. A bookmark is never trusted: a commit counts only after the walk that admits it, and what that misses comes by hash.
- **Bookmarks of one copy are ordered.** So a copy that goes on from one serves every node that had come as far, and replicas share again after their relay restarts. Those that had come less far begin another.
- **The window waits, within a budget.** Replicas will differ by minutes in admitting a huge commit, and one that is left behind costs the link a second copy. Waiting without limit would let one slow disk set the pace for all.

A replica that lags tries its second source once in each shipment, for 1.6 s. That would be in every volume, and for much of it. In 81774e5b, three replicas on crowded cores took 1.6 copies of 1 GB from their relay, which pointed to this. Now one volume in 64 has a trial.

## Ways out

The copier of 81774e5b was older than several fixes, and reading it beside them showed where volumes would undo those.

| Case | In 81774e5b | Now |
|---|---|---|
| A volume does not fit on the taker's disk | It asks again from its bookmark, and fails at the same place | It drops the volumes and finishes that commit by hash |
| No source gets through one commit | After three tries, all remaining history comes by hash | Only that commit does |
| Some other stage was saved | It prevents any copy | A copy resumes only the commit that its bookmark names |
| The source's disk is full, and the copy's view holds files that a collection would free | They are held until the last taker ends, which may be hours | The copy is given up after a minute, and its takers share another |
| The notes are those of an earlier release | | They have no bookmark. A saved commit is finished by hash, and an unsaved one begins again |

One mistake was made on the way. The copier finished the commit at its bookmark even if nothing of it was saved, so a full relay went on asking for an import that had been deleted.
`TestAFullRelayTriesAgainOnceItNeedsLess` found that. A full disk now also clears the bookmark.

## Figures

Three alternating runs on an idle machine with 32 cores, of e9cc2ec0 and of the tree with volumes. That tree had other changes too, but none to how a copy travels.
To stand for a copy just over 4 GiB, the first row had both limits lowered: the old cut to 48 MiB, and a volume to 6 MiB.

| `relaychain-check bench --primaries 1 --relays 1 --two-upstreams 0`, and | Before | Now |
|---|--:|--:|
| `--scenario empty-replicas --replicas 40 --branches 100 --data 56MB --node-rate 50Mbit`: seconds until all are whole | 51.0, 49.8, 45.2 | **22.1, 16.4, 20.9** |
| The same, over one link's 9.1 s | 5.6, 5.5, 5.0 | 2.4, 1.8, 2.3 |
| The same, seconds to the first query | 1.1, 1.1, 1.1 | 2.5, 1.8, 2.2 |
| `--scenario new-replica --replicas 1 --branches 10 --history 40 --data 600MB`, with the real limits: MB/s | 298, 316, 325 | 309, 303, 311 |

Only a ninth of that copy lay beyond the old cut, and the old time grows by 40 links' worth of each further byte. **The target of 1.5 is not shown.** Each volume must run down the whole chain of 40,
and these last a second where real ones last many; that is a guess at the rest, and was not traced. Nor was the later first query. No copy of over 4 GiB was run. One replica's copy carries 0.05% more bytes.

## Sharing after a short log

An empty node replays a log of up to 32 entries. When it meets a big commit there, whose shipment is long gone, its gap is short, so it loaded that by hash, and alone.
It now takes the shared copy if this process began empty, is whole only within those entries, and has under 32,768 chunks. It takes those few again.
[The other options](unreleased/81774e5b/the-stages-of-a-copy.md#sharing-after-a-short-log) were not built.

Six replicas, `--branches 5 --data 10MB --node-rate 20Mbit`, one run each on four busy cores: the relay sent 63 MB in 23.4 s before, and 13 MB in 7.8 s now.

## Sharing under faults

`TestALongCopyIsShared` has eight replicas and about 20 or 40 volumes of 80 kB. Each fault strikes between two volumes and within one, in one big commit and in 700 small ones.
These are the ranges of two runs on four busy cores.

| Fault | Bytes that left the upstream, over the packed chunks |
|---|--:|
| None | 0.96 to 1.15 |
| The upstream gives the copy up, or a sibling dies | 0.96 to 1.2 |
| A replica restarts or loses power, and comes back without siblings | 1.4 to 1.65 |
| A replica's disk is full for a while | 1.9 to 2.4 |

## What it costs

- A source holds one view, and a bit for each chunk, for as long as its takers need. Before, that ended after 4 GiB.
- A replica keeps up to eight volumes for its siblings. Those of a big commit are the store's own packs, and take no more room.
- A taker saves its stage in each volume, and each save syncs all the packs of that commit so far. That was not timed for terabytes.
- A taker that dies holds the others up for five seconds or more, if they get eight volumes ahead within the ten seconds until it is forgotten.

## Left

- A node that starts after the first volume has gone gets another copy. It never joins the first, even if it catches up. One whose disk was full goes on alone.
- 81774e5b also signed parts, compared commits and stored them on several cores. Together those took 6 GB from 19.5 to 15.6 s, and gained nothing at 600 MB or on history where cores were free.
  [Its later work](unreleased/81774e5b/the-stages-of-a-copy.md) reached 520 MB/s. None of that is taken: it shows only on links of several Gbit/s.

## Corner cases

### Who takes a snapshot

| Case | What happens |
|---|---|
| An empty node | It replays a log of up to 32 entries. Otherwise it takes a snapshot of the refs, and serves. It then takes a [copy](../docs/internals/replication.md#copies), and fills in its log back to the floor. A replica puts that off for up to 30 s, unless a read needs it. |
| A node below the floor | It takes a snapshot, which replaces its refs, and then a copy of the commits that it lacks. Status and the change feed show a resync. |
| A node at or above the floor, whose relay lacks that log | It uses or borrows another upstream, or else waits for the relay to fill it in. It takes a snapshot only once the voters say that none in touch has that log. |

### Copies

A node that is empty, was resynced, lacks commits from over 256 entries, or had no room for a load by hash asks its
upstream for a **copy**. That is a
stream of the missing commits, oldest first, each as a patch of its first parent. The node stores each as if it
had just been made, so a copy costs the link and the disk what following did.

- A copy is cut into **volumes** of 500 MiB, each a shipment. A node keeps the last eight, or one if shipments have a
  quarter of its spare disk. It waits up to five minutes for a slow taker before it drops one.
- All empty nodes that ask while the first volume is kept get the same copy. A relay that is empty itself passes on its
  own as it arrives, and [siblings](../docs/internals/replication.md#siblings) share it.
- Any other node names the commits that it wants, and gets a copy of its own. The upstream walks back from those and asks
  which it has, so it reads little of the history that they share. It makes four volumes at a time.
- If most of a big commit turns out to be on the node already, or was saved there, it loads the rest by hash and asks for
  another copy.
- An interrupted copy goes on from its **bookmark**, with any upstream, also after a restart and within a big commit.
  Nodes that had come as far share the rest.
- A commit costs about 0.1 ms of one core at each end.
