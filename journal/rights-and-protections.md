# Where rights and protections are enforced

## The problem

A role held for all databases, so any bot could read any database and delete a release. Writes arrive by SQL, pushes, backups, mirrors and undo, on any voter, and
reads by a dozen paths. A check on each path would be forgotten on the next one.

## Writes: where the entry is made

Every voter makes each entry itself, from the committed command. So `Policy.Next` wraps `reflog.Next` there, and judges by the policy at that very position.
A check on the proposing voter would be cheaper by one look-up of a ref, but a write could then land after the entry that forbids it, and "protected from position P on" would not be true.

Rights are judged on the proposal, before its compare-and-swap. In the other order, creating a hidden branch would meet "already exists", which SQL answers by reading again and trying again,
without end. Protections are judged on the entry's changes, which also covers the deletes of a dropped database. They bind admins too: lifting one is a command, and an entry with a name on it.

The voters cannot know each other's users files, so for a node's own account the proposing voter's check of the role stands. SQL also refuses an edit of a branch early, so that
a user who may not write it uses up no `AUTO_INCREMENT` values.

## Reads: a filtered view

Everything that reads refs or the log gets them from a `repo.View`, so a limited user gets a wrapper in which the other refs are absent. A user who may read everything gets no wrapper.

Wrapping at the node's border was the first idea, and is wrong in two places. The default branch would become the first one that the user can see, so that one name meant different data to different
users. And `AUTO_INCREMENT` would not see the values on hidden branches. So a transaction keeps the whole view for itself, and filters what it looks up for its client or hands out.

A hash counts only if a visible ref reaches it. The cache of where commits were found is skipped for a user who reads part of a database.

Status, metrics and the dashboard name databases and refs in free text, in findings and transfers. They need a role on everything, which is safer than editing sentences.

## Dolt's chunk requests

All databases share one store, and Dolt asks by address.

| Option | Cost |
|---|---|
| Trust addresses to be secret | none, but hashes of commits are in logs, tickets and links |
| List all that the user's root reaches | a walk of the database for each fetch, as the root changes with each entry |
| Allow the children of what was given, and search only for others (chosen) | one more read of each chunk, and memory for the addresses until the user has been idle for 15 minutes |

Dolt walks from the top, so the search runs only after a restart, or for an address that is refused.

A push could put a branch on a hidden commit by naming its hash. So for a limited user the node denies having a commit or tag that no visible ref reaches, and the push must bring it. The same rule for
every chunk would need a walk of the database for a push of one row, which shares nearly all its chunks with its parent. Tables, whose addresses `dolt_hashof_table()` prints, are denied with no search, which costs a push one small chunk for each table.
Root values, which `dolt_hashof_db()` prints, were at first denied in the same way. That broke a forced push of a commit that the node already had: Dolt sends only a working set, and stops with
"dangling references" if its root value is denied. So a root value is admitted if a visible commit has it. The search runs only for one that the node has, and reads all visible commits if it is hidden.
The address of a tree node is still enough to build on it. Those are known only to someone who could read the data or a parent of it.

**A fault that remains.** A limited user pushes a commit to one branch, forces that branch back, and then pushes the same commit to a branch that exists. The push is refused with "no branch or tag
... reaches chunk". The node still has the commit's closure, so Dolt does not send it, but then reads it to check for a fast-forward, and no visible ref reaches it any more. Nothing is lost or disclosed.

## What it costs

All on one machine at a load average near 50, so only the allocations are exact.

| | Before | After |
|---|--:|--:|
| Fast lookup, µs, five alternating runs of `BenchmarkStatements` | 4.6 to 8.2, median 6.7 | 4.9 to 7.5, median 6.0 |
| Commit, µs, likewise | 224 to 305, median 254 | 236 to 292, median 256 |
| Allocations of each | 21; 648 | 21; 648 |
| Replica's CPU for a lookup over TLS, µs, four alternating runs | 62 to 72 | 63 to 74; a limited user 65 to 72 |
| Three voters' CPU for a commit, ms, likewise | 3.4 to 3.8 | 3.5 to 3.9; a limited user 3.6 to 4.0 |

No difference stands out of the noise. `BenchmarkReads` gives what one ref's check adds: under 1 ns with a role on everything, 0.1 µs with two grants, 0.4 µs with 16, and 5 µs at the limit of 256.
An entry grows by the user's name and one byte.

## Corner cases

These add to [the page on security](../docs/reference/security.md).

`*` alone is the role on everything.

`user grant` and `protect` say so if their pattern matches no ref yet, and
`user grant` and `revoke` if a wider grant outranks them. If an earlier release has left two databases that differ like
`İstanbul` and `istanbul`, a grant that names either opens neither: copy one to another name, and drop it.

Other refs and databases do not exist for that user: not by name, by hash, in a diff, in a list, in the change feed or
in a clone. A user who may not read the default branch must name another, as in ``USE `atlas/release/1` ``. Status,
metrics and the dashboard need a role on everything, for which `monitor` on `*` is enough.
A grant covers no database that was dropped before it was given, though a new one may have that name.
A change of a limited user's grants ends that user's open
transactions, with error 1213. The primary checks each write against the rights that hold when it commits.

A grant does not hide these:

- the positions and times of other entries;
- how far a table's `AUTO_INCREMENT` counter has got, from a user who may write some branch of its database;
- whether the node has a chunk with a given address;
- the name of a branch that differs only in case from one that the user tries to create.

A limited user's push must bring every chunk that the user may not read, even if the node has it, so no address opens
hidden rows. Creating a database takes `read-write` on all of it, or on its `main`.

A ref that matches, in any letter case, can be created, and a branch can move forward. Nobody can delete it, rename it,
move it by force or drop its database. That goes for admins, pushes, `dolt backup` and `undo` too. A mirror whose source
does so stops copying that database, and says why, until the protection is lifted.

A protected tag and a branch cannot share a name. Only an admin can choose another default branch
in place of a protected one.

A limit that `user limit` leaves out stays as it is. Lowering `--connections` closes none, and no variable lifts `--timeout`.
