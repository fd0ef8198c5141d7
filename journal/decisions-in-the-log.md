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
