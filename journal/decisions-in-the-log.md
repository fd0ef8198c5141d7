# Decisions in the log

## The problem

Users and protections were refs, and held across every resync and promotion. The cluster's other decisions were
elsewhere, and each failed in its own way.

| Decision | Was in | Failure |
|---|---|---|
| Forgotten names, revoked tokens | the roster, in the voters' notes | a promoted or restarted relay did not know them |
| Mirrors | the voters' notes | a promotion ended a mirror, or started one that had been stopped |
| Retention | the leader's file | an election shortened it |
| Tokens | nowhere | one outlived its maker, and nothing listed it |

All are now names of refs in `/cluster`. Saving the route's rules on each follower was the smaller cure for the first
row, but a seed or a resync would have had to carry them too, and it helps none of the others.

## Who works out the refs

Users are edited by a compare-and-swap that the asking voter prepares. A decision carries its edit instead, and the state
machine compares the facts that should be with the refs that are. That was chosen for the migration: the first decision
finds no refs, so it writes all that the notes held, in the same entry. The leader makes one by itself once every voter
is upgraded. The price is work in proportion to the record, which has at most 16,384 names, 4,096 mirrors and 4,096
tokens.

The old orders made no entries, and a Raft log of 9cc68fa must replay to the same positions. So they change the notes
until the first decision, and are refused after it. An old voter that took a decision for a plain write would fork the
log. Hence a new kind of command, and a new version of the note, so that it cannot take a snapshot from beyond one.

## Retention

| Option | Why not |
|---|---|
| A command sets it, and the files no longer count | every documented use of the settings would break |
| The longest among the voters that answer | the one that asked for more may be the one that died |
| One value, which the last edit sets | lowering one file of three would prune, and a promoted node's file cannot be told from an edit |
| **One fact for each voter, and the longest counts** | chosen |

A fact must end, or a dead voter would keep a disk full. It ends when an operator changes that setting on a voter that
runs, which is the only sure sign of intent. It has the epoch, so that a rebuilt machine of the same name does not pass
for an edit. Nothing is recorded while no node's file, nor the default, would keep less than the voters do. A new leader
holds the floor until each voter has spoken or been silent for 3 s.

## Tokens

A token is valid if its maker's account and admin grant are both older than the token's entry. So removing a user needs
no second edit that could be lost, and adding the name again revives nothing. An account in a primary's own file has no
position, so that primary ends the token in the log when it sees the account go.

Tokens of 9cc68fa name no maker. Ending them at the upgrade would have stopped every autoscaler that holds one, so they
last until they expire or are forgotten. The form of the ID tells them apart.

## Forgetting by pattern

| Option | Why not |
|---|---|
| Record each name that is given out | pods that come and go would grow the list without end, and earlier names are unknown |
| Keep the pattern for ever | nothing could join under that label again |
| **Keep the pattern with a position** | chosen |

A name that is given out while such a pattern matches it ends in the position of its making, and so shows that it is
later.

## The first version

This was [first built in a tree that was not released](unreleased/README.md). These notes are from there.

A promotion deletes refs whose commits no survivor has, which could have taken all users and decisions from a node that was
still copying. Their refs all point at one known commit, so the promotion now makes it.

`max_log_bytes` follows the same rule, and no cap counts as the most. It stays off by default: a cap is reached by a burst of
writes, such as a script that deletes branches, and would then prune the very history that `undo` needs.

It also ended all earlier tokens, since no list shows them and no removal ends them.

### A stale mirror

The leader could have sent the age of each mirror down with the proofs, and each node applied its own bound. That would let a
connection choose, but it puts up to 4,096 ages in every proof, and a promoted node would know none. A mark in the log costs
two entries for an outage, and all nodes agree on the position from which it holds.

The first plan was a view that refuses the database's refs. But a transaction swaps its view when it begins to read through,
and a writer's early view does not come from `Read`, so both would have escaped. The check is where a name becomes a ref.

A mirror that is only behind is not stale. Otherwise each import at the source that takes over 30 s to copy would take the
database off every replica.

## Corner cases

### State that travels as refs

- Other state travels as refs too. Refs under `properties/` hold a database's default branch, a mirror's state and the
  ceilings for `AUTO_INCREMENT`. The refs of the database `/cluster` hold users and protections
  (`internal/model/access/policy.go`).

These add to [the runbook](../docs/guides/runbook.md).

A pattern matches every relay and replica of such a name, running or not, but none that joins later. With `--undo` it
matches every forgotten name and pattern. After a promotion the cluster may not know all its listed nodes, so a pattern
then covers new ones too, until `forget --undo NAME`.

`wait` names the earlier process of a follower that crashed and moved or rebooted, until that would be too stale to
answer. If `max_staleness_cap` makes that long and you know it to be dead, `forget` the name and `--undo` that.

If that line names `min_history` instead, lower that setting on the primaries, or cap the log with `max_log_bytes`.
If it says that a disk is filling, the default is going down from seven days to one.

These add to [the page on settings](../docs/reference/settings.md).

Of `hold`, `min_history` and `max_log_bytes`, the value of any primary that keeps most counts, so give
all primaries the same. That of a lost primary counts until the setting is changed on one that runs.

With `min_history = "auto"`, all days but the last give way while the disk of any node is tight: one every 15 minutes, or
every minute if its status says `disk`.

A disk is **tight** if what is free beyond [the reserve](../docs/internals/storage.md#a-full-disk) is under a quarter of it,
and also under 1 GiB or an eighth of the node's data. A replica's counts only if its log is larger than that free space,
and an archive's never. The disk cache counts as free.

A joined replica heeds a higher `max_staleness` once the leader has recorded it. `gc_interval` is varied by a fifth.
`datagrams` applies to links with a round trip of 9 ms or more, and from 1.5 ms to those that lose packets.

With more than 16 nodes, `up` gives followers fewer `cpus`, and replicas a `heap_growth_percent` of 100 and a
`sync_interval` of 5 s, unless you set these. It also divides the default `cache_size` among its nodes, or gives each 16
MiB if there are more than 16.
