# Decisions in the log

*This describes [work that was never released](README.md), and not the product.*

## The problem

Users and protections were refs, and held across every resync and promotion. The cluster's other decisions were elsewhere,
and each failed on a running cluster in its own way.

| Decision | Was in | Failure |
|---|---|---|
| Forgotten names, revoked tokens | the roster, in the voters' notes | after a relay was promoted, or its backup restored, the key and the token worked again |
| Mirrors | the voters' notes | the mirror ended without a word |
| Retention | the leader's file | `min_history` was raised in two files, the third voter was elected, and the history was pruned |
| Tokens | nowhere | one made for a year outlived its maker, and nothing listed it |
| That a mirror had lost its source | the leader's memory | every node served a deleted branch for ever |

All five are now names of refs in `/cluster`. No option below was measured against another: none is on the path of a change.

## Who works out the refs

Users are edited by a compare-and-swap that the asking voter prepares. A decision carries its edit instead, and the state
machine compares the facts that should be with the refs that are. That was chosen for the migration. The first decision
finds no refs, so it writes all that the notes held, in the same entry, and no order of an old voter can slip in between a
read and a write. The price is work in proportion to the record, which has at most 16,384 names, 4,096 mirrors and 4,096
tokens.

The old orders could not be deleted. They made no entries, and a Raft log of 9cc68fa must replay to the same positions. They
change the notes until the first decision, and are refused after it.

An old voter that applied a decision as a plain write would not learn of a new mirror, would refuse that mirror's writes, and
so would fork the log. Hence a new kind of command, at which it waits, and a new version of the note, so that it cannot take
a snapshot from beyond one either. The leader makes no decision of its own while an old voter is in touch. A rolling upgrade
from the released program, with a mirror running, moved nothing until the last voter had restarted. A relay that was then
promoted went on mirroring, and kept the forgotten replica out.

A promotion deletes refs whose commits no survivor has, which could have taken all users and decisions from a node that was
still copying. Their refs all point at one known commit, so the promotion now makes it.

## Retention

| Option | Why not |
|---|---|
| A command sets it, and the files no longer count | every documented use of the settings would break |
| The longest among the voters that answer | the one that asked for more may be the one that died |
| One value, which the last edit sets | lowering one file of three would prune, and a promoted node's file cannot be told from an edit |
| **One fact for each voter, and the longest counts** | chosen |

A fact must end at some time, or a dead voter would keep a disk full. Ending it when the voter is forgotten looked natural,
but the runbook forgets lost voters as a matter of course. It ends when an operator changes that setting on a voter that
runs, which is the only sure sign of intent. At first a fact had only the voter's name, and a restore onto a rebuilt machine
of that name, with a default file, passed for such an edit. So it has the epoch too.

`max_log_bytes` follows the same rule, and no cap counts as the most. It stays off by default: a cap is reached by a burst of
writes, such as a script that deletes branches, and would then prune the very history that `undo` needs.

Recording at every start would give each new cluster entries that nobody made, at moments that nobody chose. While no node's
file, nor the default, would keep less than the voters do, any successor keeps as much. So nothing is recorded until then. A
new leader holds the floor until each voter has spoken or been silent for 3 s, which covers an edit that its predecessor had
no time to record.

## Tokens

A token is valid if its maker's account and admin grant are both older than the token's entry. So removing a user needs no
second edit that could be lost, and adding the name again revives nothing. A new password ends tokens as it ends sessions,
since it is the runbook's cure for a leak. An account in a primary's own file has no position, so that primary ends the token
in the log when it sees the account go.

Earlier tokens were ended. To honour them would have left tokens for up to a year that no list shows and no removal ends.

## A stale mirror

The leader could have sent the age of each mirror down with the proofs, and each node applied its own bound. That would let a
connection choose, but it puts up to 4,096 ages in every proof, and a promoted node would know none. A mark in the log costs
two entries for an outage, and all nodes agree on the position from which it holds.

The first plan was a view that refuses the database's refs. But a transaction swaps its view when it begins to read through,
and a writer's early view does not come from `Read`, so both would have escaped. The check is where a name becomes a ref.

A mirror that is only behind is not stale. Otherwise each import at the source that takes over 30 s to copy would take the
database off every replica.
