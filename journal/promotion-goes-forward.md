# Promotion goes forward

## A commit that everybody shows and nobody has

A follower shows an entry before its chunks have come. With the relays' links at 100 kB/s and a commit of 8 MB, the primary could be
lost while every follower was at position 6 and whole at 5. `promote` wanted a whole node, so it refused them all, for ever.

| Option | Why it was or was not taken |
|---|---|
| Go back to the last whole position | A later entry may be a delete that replicas have shown, and that branch would return. Every follower that is ahead would need a wipe |
| Move the incomplete refs back, and prune the log through that entry | A store with history must have every target of its log, and this keeps that true. But each follower would be resynced, each feed consumer would get 410, and `min_history` would be gone for the sake of one commit |
| The same, but excuse every target from before the epoch | No new format. A relay or voter that copies the log later would then fetch no old commits, and could not undo a delete |
| **The same, and the entry lists the lost commits** | Taken. Filling, backfill and `verify` skip exactly those. They are found by stepping from each epoch's first entry to the one before, so there is no note to keep or prune |

These were weighed by reading, and only the last was built. The list is needed besides the changes, since a change names only a ref's
last lost commit: not those before it, nor those of a branch that has since been deleted.

Three things were not expected:

- The only survivor with the commit may be a replica, which served chunks only to its siblings. It now serves them to any node.
- A rename is a delete and a create. By the plain rule, a branch that was renamed after a lost commit "had none", and would be deleted with
  all its history. The way back now follows the rename.
- Opening a replica's directory as a primary's drops its log, and that log is what says where a ref was before. The promotion now opens
  the directory as it is.

A feed consumer that asks for the rows of a lost commit gets 409, since nobody can list them.

## Two promotions, one number

Relay 1 was promoted and lost, and then relay 2, which never heard of that. Both began epoch 1, at the same position. A feed consumer went
on with 200 and the wrong rows, and a replica of the first stopped the second as contradicted.

| Option | Why it was or was not taken |
|---|---|
| Keep counting, and add a random identity | Consumers send only `epoch`, so those that follow the manual would gain nothing |
| A count in the high digits, and chance in the low ones | Unique, but it cannot say which of two promotions replaces the other. Promote twice, lose that node and promote once elsewhere, and a stray replica still stops the live primary |
| **The time in microseconds** | Taken. It fits a JSON number, and the later promotion has the higher one |

Identity does not rest on the clock. If that is behind the known epochs, the number is drawn at random above them. A clock that is wrong by more
than the time between two unrelated promotions gives the wrong order, which stops the primary and mixes nothing.

"The epoch before" was the number less one, so an epoch now records its parent. That also shows a fork after the log has been pruned: an epoch
between a parent and its child is no ancestor. Entries after a promotion grow by 7 bytes, and by 14 after a second.

## Corner cases

### Contradiction

Each follower's join and reports name its last entry, with the [MAC](../docs/reference/security.md#between-nodes) that shows
the group made it. If that entry is ahead of the group in the same epoch, differs from the group's, or is in a later
epoch, the group has lost entries and is **contradicted**. It records this and gives no more writes, reads or proofs,
also after a restart. A follower reports to every upstream whose leader is of an earlier epoch. A voter also stops if a
member that it dials is in a later epoch. One that dials it from a later epoch is only turned away, since that may be a
backup on trial. For that reason too, a follower ignores a later epoch at an upstream that it does not list, until it has had no
way to a leader for 5 s. And in a seed or any other copy of a node's data, the saved list of relays and voters counts only if it lists an upstream by which that came.

### The steps of a promotion

`promote` is the only way on. It works on one node of any role, and:

- fetches the commits that the node's log and Raft log lack, from any survivor. A new replica also copies the old log, for up to 3 s,
  or 30 s if no relay in touch has it. Without `--force`, a fetch is given up only once every source has said that it has no more;
- applies what is left in the Raft log, since it may have been confirmed. A write that is not known to be committed, and
  that no survivor shows, is **in doubt**: the old group may have given its position to another write. So it goes into
  the new epoch, and its old position counts as lost. The plan rehearses this on a clone of hard links, and counts them.
  If one came through another voter, a later leader may have refused it, so the operator chooses whether they land or
  are [set aside](../docs/guides/runbook.md#the-majority-is-lost-for-good);
- appends the first entry of a new epoch, and makes the node the only voter. That entry forces back or deletes the refs
  whose commits nobody had, and lists the lost commits, so that no node waits for them. A replica lists all that
  it has collected. Voters and relays then get those from whoever has them, the latest first, as far as they have room.
  An archive holds the floor meanwhile, and takes no snapshot while a relay may have the log that it needs;
- sets the floor to the earliest start of the history that the node or a relay may have, but not below the old
  floor as far as any node knows that. The node [copies what it lacks of that](../docs/internals/primary-group.md#a-voters-history) while it serves;
- gives out start numbers above all earlier ones. Followers that are running keep theirs.

The plan compares two voters as an election does, by the term and then the index of their last Raft entries. So the
writes in doubt of a deposed leader count for nothing beside a later leader's log, or beside a confirmed entry that has
taken their place.

### Epochs, holes and setbacks

A cluster begins in epoch 0. The number of a later epoch is the time of its promotion in microseconds, or a random
number above all known epochs if the clock is behind those. So two promotions differ even if neither knew of the other,
and the later one replaces the earlier. The known epochs are those of the node, of the survivors, and of the last
promotion with the same `--dir`, which has it in `last-epoch`. If none of those knows the earlier one, and a wrong clock
gives the later one the lower number, that stops as contradicted when it meets a node of the other: promote it again.
The other stops too, as long as its own number is ahead of its clock, or of that node's. A follower that lists an upstream in each shows the higher epoch to the lower.

An epoch's first position is its number, so no position is used twice. The positions that it skips are a **hole**, and a
client that names one is refused. Every node's head lists the earlier epochs, and so keeps the holes for ever. Epochs of
earlier releases went on at the next position, and have no hole. If a promotion forces a ref back, the positions from
the first change that it undoes up to the promotion are a **setback**, which the head keeps too. They stay in the log, but
are refused as a minimum position and by `wait`.

After a restore, or if a survivor has more, the first entry also records since when changes were lost. `AS OF`, `undo` and
`seed --at` refuse a time in that stretch.

### What the promoted node knows of its followers

Forgotten names, tokens, mirrors and retention are refs of `/cluster`, like the users, so the promoted node has them.
It learns of followers from the survey and `--dir`, and as they report. It may not know the replicas that came by a
token, or even that there was one, so `wait` does not pass until they would be too stale to answer. It goes by the
`max_staleness` and `max_staleness_cap` of the lost leader, which the log has, or by its own if those are longer. Lower its own while it runs once you know that all have joined again.
A joined replica with a looser limit of its own is recorded in the log, and counts until it reports or is forgotten.
Former voters rejoin with empty directories.

These add to [the runbook](../docs/guides/runbook.md).

Any node that keeps everything can be promoted, even one that is still filling in. A lost primary that takes connections
counts as running.

A refusal leaves the node in its old role and epoch, and the next run goes on with what it has copied. Without `--force`, `promote` refuses if:

- the group still works, or another node has more or was not asked;
- this node is damaged, or never finished its first copy or a resync;
- it lacks old entries that an absent or lagging relay may need, or history that only a surviving primary has;
- it could not copy commits or old entries that a survivor may have, for lack of room, time or an open `peer_port`.

Every running primary must say what its Raft log has. One without a majority takes only
[its own accounts](../docs/reference/security.md#a-nodes-own-accounts), so use one of those. With `--node`, `--yes` needs
one that was never imported into the cluster. A replica that joined with a token lacks that account, so give a
user of the cluster too, with `--survivor-user` and `RELAYCHAIN_SURVIVOR_PASSWORD`.

The plan names the last position that is kept. A primary's Raft log may have later writes that no node knows to be
confirmed. The plan counts these writes in doubt, and they are kept too, but at new positions. Their old positions count
as lost, so look before you repeat such a write. Keep the followers running, since one that shows a write settles the
doubt. If one came through another primary, the lost ones may have refused it, and `promote` needs your choice:

A node may have entries whose commits were on their way. `promote` fetches such commits from the nodes that answer,
and its plan lists each ref whose commit none of them has. The new epoch's first entry forces that ref back to its
last whole commit, or deletes it if it had none. All other changes stay, deletes included, and followers that lacked
the same commit need no wipe. If a deleted ref was the default branch of its database, choose another: connect to
`DATABASE/BRANCH` and `CALL relaychain_default_branch('BRANCH')`. Until then the bare name gives error 1049.

Always use the same `--dir`. Two promotions that have no directory and no node in common are ordered by their
machines' clocks. If those are wrong, the later one stops as `contradicted` when they meet, having lost nothing.
The earlier one may stop too. Promote the later one again with `--dir`.

A promoted replica copies the deleted branches' commits from the relays, for `undo`. If they do not fit, its status says so.

`voter remove` is refused while the primaries that would remain are still fetching confirmed data.
