# Getting any past state back

*This describes [work that was never released](README.md), and not the product.*

## The problem

The log and its chunks were pruned at the floor, so a mistake that was noticed after `min_history` could not be undone. A backup was a whole copy of
one position, and the only way to look into it was to promote it.

## An archive is a relay that prunes later

| Option | For | Against |
|---|---|---|
| A longer `min_history` | no code | every voter and relay pays the disk, and a full voter stops the writes |
| Incremental backups on a schedule | the usual tool | a second format, a schedule, and nothing checks them until the bad day |
| **A relay with a floor of its own** | it receives every entry already, checks it, and can answer `AS OF` and the feed | it is one machine, and lacks what passed while it was away for longer than `hold` |

The first guess was that lowering the floor in a collection would be all. Reading the store showed three more ways in which a relay lost its past:

- After a resync, the earlier log stayed for the change feed, but a pass no longer marked its chunks. It does now.
- A relay that got entries too late to fetch their chunks pruned its *whole* log up to them. That can follow any resync, if the floor moves between
  the backfill and the fill. Those entries now join the history before the resync, which need not have its chunks.
- A node that copies afresh after damage dropped the old files once it had caught up. An archive leaves them.

A clock that jumps ahead would prune what nobody else has. So an archive with a duration first has the primaries settle its present time, and prunes
nothing if they do not. For the same reason `promote` refuses an archive until the setting is removed.

## What it costs

These are the files of a data directory, on loopback with `min_history = "0s"`, for 200,000 rows of 100 random hexadecimal digits. It is one run. The
plain relay had a full pass after each step.

| Step | The archive grew by | A plain relay grew by |
|---|--:|--:|
| 10,000 commits of one row | 32.4 MB | 22.2 MB |
| 100 commits of 200 scattered rows | 12.3 MB | 12.5 MB |
| 500,000 rows (50 MB) imported into a branch, which was then deleted | 60.6 MB | 0 |
| `main` reset to before those 10,100 commits | 0 | -35.0 MB |

Commits that a branch keeps cost every node the same, so the archive's own price is the log and what was deleted.

## A backup of a moment

A ref's first change after a position says what it was until then, as for [undo](../undo.md). The entry at that position has the digest that the refs
must add up to.

Hard links with a rewound manifest would be instant, and were not built. The index runs record the positions that they cover, and routine passes
trust those to skip refs, so each would have to be rewritten or live data could go. The backup would also hold everything that came later, which may be
the very thing that the restore is meant to leave behind. So `seed --at` fills a fresh store, by the code with which a voter takes a snapshot.

| From the archive above | Took | Size |
|---|--:|--:|
| The moment after the first load | 0.19 s | 23.7 MB, as on the nodes then |
| The moment after 10,000 one-row commits | 1.3 s | 164 MB, where the nodes had 46 |
| A plain `seed` | 0.07 s | hard links |

The second row is the price: a load by hash stores every version whole. A copy would keep the deltas, and is the next thing to try if that hurts.

## Undo from an archive

The voter reads the old entries with the service that backfills use, 4,096 at a time, and stores none. Their hashes must lead to the start of its own log
before it makes a plan, so a relay cannot invent a past. The chunks go into the undo's stage, and travel like those of any write. A plan over 10,152 pruned
entries took 0.13 s, and bringing back 10,000 commits that no voter had took 2.9 s.

No hash spans a resync: its changes are only the archive's word. So an undo does not cross one. `seed --at` does, since there the operator chooses whom to trust.

## Serving a backup

A node with its links switched off would be one mistake away from dialling. `serve --backup` instead assembles only the store and the SQL server, and the store
gets a filesystem that refuses every change. It has no HTTP, so there is no change feed or `dolt clone` of a backup.
