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

## Names that changed their meaning

A protected tag could be hidden by a branch of its name, and a protected default branch replaced by any writer. A new rule in the state machine would change what an old Raft log gives
when it is replayed, so every write would need a new kind of command. The proposing voter checks instead, and binds the result to the entry: a new branch carries a guard that no tag has
its name, which old voters understand. Only where the tag exists, or the default changes, does the proposal watch the protections. Letting a protected tag win at read time was not built:
clones would read another thing than the cluster.

An admin may still choose another default. Moving it from one release to the next is routine, and lifting the protection for that would open the releases to deletes.

## A feed whose user loses a grant

A page is filtered by the rights of the moment, and its position moves on. Filtering each entry by the rights at its own position would show a user old changes of refs that are now
forbidden. So a query that names something forbidden gets 403, and keeps its place. A wider query cannot be refused, as a part of it is allowed; it gets a mark at each entry that
changed the user's grants. The mark is in the log, so it comes on any node and needs nothing from the client.
