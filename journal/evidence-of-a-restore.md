# Evidence of a restore

## The problem

Eleven bugs let a mirror go backwards. [The first design](when-a-mirror-stops.md) had one sign of a restore and two excuses, and kept
part of its evidence in the leader's memory. Each excuse held for more cases than it was meant for.

## The options

| Option | Why not |
|---|---|
| Pause at every delete or force that the journal does not prove | Bots delete all the time, and a `file://` remote has no journal. Such a mirror would never run |
| Withhold only the suspect refs | The replicas would show a state that the source never had |
| Record the source's files, to prove a collection | A collection after a restore passes too, and a push adds files as well |
| Compare commit times with the time of our entry | A commit is made long before it is pushed, and the clocks differ |
| **Record the last state with each entry, grade what the source shows of it, and judge each change by that grade** | Built |

## The rule

The cursor has the source's last root for every kind of source, and the epoch and position of another cluster. `lineageOf` gives one of four grades:
proven later, has the root, unknown, and broken. The root alone is no proof, since a delete leads back to an earlier root.

A restore undoes the latest changes. So a change is never suspect if its ref last changed before a commit or a new name that still stands. Of the rest:

- A broken lineage pauses at any loss.
- Otherwise a delete is followed, and so is a move to a commit that the ref never had.
- A return, or a move back, pauses. Dolt rewrites a branch's working set when a user creates or forces it, and dates that by the second. A date after the
  cursor's shows a user and not a backup. That kept the old test of forcing a branch back during an outage, which would otherwise have paused.

## What cannot be told

A restore that is followed by new work and a collection, all before the mirror looks, leaves the bytes of a rewrite. It is followed. A branch that is
deleted from a `file://` remote and pushed again at the same commit, with nothing else changed, leaves the bytes of a restore. It pauses.
A branch that is forced back within the second of its last change, and then collected, leaves them too: with Dolt 2.3.0 the root and
every table file equalled those of a restored and collected copy. It pauses as well.

## The cost

A creation without proof of lineage reads the database's part of the retained log, once for each round. That is every new branch of a source without a journal.
