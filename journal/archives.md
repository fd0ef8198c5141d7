# Getting any past state back

## The problem

The log and its chunks were pruned at the floor, a day behind, so Friday's mistake could not be undone on Monday. A backup was a whole copy of
one position, and the only way to look into it was to promote it. This was first built in `1b4eab5`, which was never released, and then ported.
Figures are of single runs on a busy machine, and rough.

## An archive is a relay that prunes later

| Option | For | Against |
|---|---|---|
| A longer `min_history` | no code | every voter and relay pays the disk, and a full voter stops the writes |
| Incremental backups on a schedule | the usual tool | a second format, a schedule, and nothing checks them until the bad day |
| **A relay with a floor of its own** | it receives every entry already, checks it, and can answer `AS OF` and the feed | it is one machine, and lacks what passed while it was away for longer than `hold` |

The first guess was that lowering the floor in a collection would be all. Reading the store showed three more ways in which a relay lost its past:

- After a resync, the earlier log stayed for the change feed, but a pass no longer marked its chunks.
- A relay that got entries too late to fetch their chunks pruned its *whole* log up to them. That can follow any resync, if the floor moves between
  the backfill and the fill. Those entries now join the history before the resync, which need not have its chunks.
- A node that copies afresh after damage dropped the old files once it had caught up. An archive leaves them.

The first version mended the first two for every node. The port does so only for archives: a full voter takes a snapshot in order to be rid of
what was deleted, and would have kept it.

Two readers stopped at the floor on purpose, so that nodes agree: rows in the change feed, and commits by hash. An archive lets both go on, since a
hash is the only name that a deleted branch has. A reader of its rows also takes no pin, or a month's replay would hold the cluster's floor.

A clock that jumps ahead would prune what nobody else has. The first version had the primaries settle the archive's present time, by a closed time
that [today's dating](dating-by-the-middle-clock.md) does not have. Now age is counted from the earlier of the archive's clock and its last entry's
time, which takes no message. A quiet log is thereby kept for longer. `promote` refuses an archive until the setting is removed.

## What it costs

These are of the first version: the files of a data directory, with `min_history = "0s"`, for 200,000 rows of 100 random hexadecimal digits. The
plain relay had a full pass after each step.

| Step | The archive grew by | A plain relay grew by |
|---|--:|--:|
| 10,000 commits of one row | 32.4 MB | 22.2 MB |
| 100 commits of 200 scattered rows | 12.3 MB | 12.5 MB |
| 500,000 rows (50 MB) imported into a branch, which was then deleted | 60.6 MB | 0 |
| `main` reset to before those 10,100 commits | 0 | -35.0 MB |

Commits that a branch keeps cost every node the same, so the archive's own price is the log and what was deleted.

## Seven days without an archive

Most clusters will have no archive when they first need one, so the default must cover a weekend.

| Option | Against |
|---|---|
| `min_history = "7d"` | an upgrade could fill disks that were sized for a day |
| The same, and whatever is beyond a day gives way | an operator's `30d` would no longer be a promise. And the new default would look like an edit, which withdraws what a lost primary had asked for |
| A second setting | `min_history = "1h"` would no longer free anything |
| **`min_history = "auto"`**: a day that is promised, and six more while there is room | one more word |

Each node says in its report whether its disk is tight, and the leader then moves the floor by a day and not by seven. The log records only the day, so
no stored format changed. A replica counts only if its log is larger than its free space, since it keeps no old chunks. An archive never does.

All six days go at once. Giving up a day at a time would keep more, but space comes back only with a collection, so each step would have to wait for
one while an import fills the disk. The worst case is what the last release always did. A new follower now fills in a week of entries, and a
search for a hash that no ref reaches reads as many. Neither was measured.

## A backup of a moment

A ref's first change after a position says what it was until then, as for [undo](undo.md). The entry at that position has the digest that the refs
must add up to.

Hard links with a rewound manifest would be instant, and were not built. The index runs record the positions that they cover, and routine passes
trust those to skip refs, so each would have to be rewritten or live data could go. The backup would also hold everything that came later, which may be
the very thing that the restore is meant to leave behind. So `seed --at` fills a fresh store, by the code with which a voter takes a snapshot.

| The moment after 10,000 one-row commits | Took | Size | The node's packs and index |
|---|--:|--:|--:|
| A load by hash, which stores every version whole (the first version) | 1.3 s | 164 MB | 46 MB |
| **The same, and then a full pass**, which makes deltas again | 4.7 s | 44 MiB | 44 MiB |
| A plain `seed` | 0.08 s | hard links | |

It needs the larger size for a while. A time is turned into a position by the function that `undo` uses. The primaries are asked only if the log has
no later entry, so an archive that has outlived them can still do it.

## Undo from an archive

The voter reads the old entries with the service that backfills use, 4,096 at a time, and stores none. Their hashes must lead to the start of its own log
before it makes a plan, so a relay cannot invent a past. The search for a time's position is not checked in that way, so the plan shows the position.
The chunks go into the undo's stage, and travel like those of any write. In the first version a plan over 10,152 pruned entries took 0.13 s, and bringing back
10,000 commits that no voter had took 2.9 s.

No hash spans a resync: its changes are only the archive's word. So an undo does not cross one. `seed --at` does, since there the operator chooses whom to trust.

## Serving a backup

A node with its links switched off would be one mistake away from dialling. `serve --backup` instead assembles only the store and the servers, and the store
gets a filesystem that refuses every change. The first version had only SQL, by which a branch comes back without its commits. So it can now be a Dolt remote too.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

A branch or a database whose
name differs from another's only in case is refused. A branch wins over a tag of the same name. `SHOW DATABASES` and
`information_schema` list no revision but the current one.

A **hash** works if a branch or tag of that database reaches the commit, or did at a position from
[the floor](../docs/internals/replication.md#pruning) on, which is at least `min_history` behind, or on an archive within its `history`. Any other gives error 1049,
wherever a revision is taken. A replica reads a commit that no ref reaches any more from its upstream. A new or resynced
node first fills in its log if a hash or a time needs that, and gives error 1297 after 10 s.

A **time** is in the session's `time_zone`, unless it has an offset. It gives what the branch held then, according to
the log, so a later merge or reset does not change the answer. If the branch was deleted since, it gives error 1049. So
does a time in the future, within a resync (or until the next entry, if the resync has no date),
or before the node's log: ask [an archive](../docs/guides/runbook.md#keeping-the-past-in-an-archive), or tag the commit. So
does one that [a wrong clock has left in doubt](../docs/internals/primary-group.md#the-time-of-an-entry). A node that
has not reached the time waits for it. For a time after the last entry of its log it asks the leader, and gives error
1297 if it cannot. So does a transaction whose position is from before that time. For a time that the log covers and
that is before the branch was created, and for a revision that is no branch, such as `` `atlas/main~0` ``, the answer is
the latest of its first parents that was committed by then. After a fast-forward, that can be a commit of the branch
that was merged.

An ancestor is spelled `~N` or `^N`.

`relaychain_default_branch` also works on a mirror.
The change is an entry of the log, and open connections that have not called `dolt_checkout` follow it from their next
transaction. The default branch cannot be deleted or renamed, by SQL, a push or a mirror. Choose another first.

These add to [the runbook](../docs/guides/runbook.md).

The status has a line for each archive. One that was away for longer than `hold` is resynced, and that line then names
the positions that it lacks. It still has what came before them, but `undo` does not reach across: make a backup of that
moment instead. One whose disk was full for longer than `hold` keeps every entry, but may lack the commits of branches that
were deleted meanwhile. The line names those positions too, and `undo` reaches across them.
After a replica's promotion, an archive that lacks old commits holds the floor until every relay has answered, so `forget` those that are gone.
If it lacks a stretch of the log that only other relays may have, it stays stale and names them, until its `hold` ends. With
`discover = false`, add one of them to its `upstreams`.
If an archive has to copy afresh after damage, its past is only in `data/damaged.archive`, so
[back it up](../docs/guides/runbook.md#backing-up-to-object-storage). Under that name, `serve --backup` opens the folder even if files are lost. If its refs or log are damaged, a user who may
read everything can still read `` `database/HASH` ``. If its index is damaged, each start first searches the packs, which takes as long as reading them
a few times, and 45 bytes a chunk in `TMPDIR`.
The directory of a node that was still filling in is served too, under any name. If a branch lacks its last commit there, read `` `database/HASH` ``.
