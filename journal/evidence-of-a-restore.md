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

The cursor has the source's last root for every kind of source, and the epoch and position of another cluster. `lineageOf` gives one of five grades:
proven later, has the root, unknown, [unwatched](#a-collection-that-nobody-watched), and broken. The root alone is no proof, since a delete leads back to an earlier root.

A restore undoes the latest changes. So a change is never suspect if its ref last changed before a commit or a new name that still stands. Of the rest:

- A broken lineage pauses at any loss.
- Otherwise a delete is followed, and so is a move to a commit that the ref never had.
- A return, or a move back, pauses. Dolt rewrites a branch's working set when a user creates or forces it, and dates that by the second. A date after the
  cursor's shows a user and not a backup. That kept the old test of forcing a branch back during an outage, which would otherwise have paused.

## A collection that nobody watched

At first any collection made the lineage unknown, and so excused a delete or a rewrite. Three bugs came of that: [a restore that lost only new
branches](bugs/q1-restore-looks-like-collection.md), [one that was then written to](bugs/restore-then-write-is-followed.md), and [a collected
clone](bugs/upgraded-mirror-follows-collected-clone.md). The files are the same as after a user's changes, to the byte. But a directory is replaced while
its server is down, and `dolt_gc()` closes no connection. So a collection now excuses a loss only to a leader whose connection has lasted since it
last saw the database's state there (`continuity.go`). Otherwise any delete, force or known return pauses the mirror.

| Option | Why not |
|---|---|
| Count any failed round as a break | A collection itself fails rounds: files go, and a long one holds up polls. A bot's deletes would then pause the mirror at an ordinary collection. So after a failure the client makes a call that no server knows, and keeps its connection if that is refused in the ordinary way |
| Count only new connections | A proxy keeps the mirror's connection through a restart of Dolt. So its errors count too |
| Keep one of Dolt's signed URLs, whose key dies with the process | It would outlast a cut link, but for 15 minutes at most, and no election, since it is a credential. It would also excuse a restore inside a running server during that cut |
| Spare a ref that last changed before a commit that still stands, as the other grades do | After a restore, editors push `main` again and bots make their branches again. Then those stand, and the rest is lost |
| Pause at any new name that the pruned log cannot vouch for | New work during an outage would pause the mirror. Such a name is still judged by its dates |

The cost is availability. If a source both collects and deletes or forces during an outage or an election, an operator must run `--follow --yes`.
Dolt collects by itself, so a long outage of a source with bots will often end so. `TestPausedPrimariesDoNotHoldUpDoltsCollection` met it at once: it
froze the primaries with deletes unread, and collected. So did `TestStorm`, twice in 40 s of faults with a collection every 7 s, and it now has an operator who ends
that one kind of pause. A standing connection from each voter would spare most elections, and was not built. With a leader that stayed connected, 35 collections under a bot that deleted 314 branches paused nothing.

## A witness in the server

A restore inside a running server and a collection can [both fit between two polls](bugs/restore-in-a-running-server.md). They leave the bytes of a user's
delete, and break no connection. But the server's memory differs. In Dolt's source, at 2.3.0 and 2.9.1:

- `StreamDownloadLocations` (`remotesrv/grpc.go`) looks its store up at the first request, and keeps it.
- A restore drops the database, which closes its store (`sqle/database_provider.go`). A closed store refuses to locate chunks (`nbs/store.go`).
  A collection changes the files of a store that stays open.
- A collection waits only for the sessions that it found when it began (`gcctx/gc_safepoint_controller.go`).

So `witness.go` opens a stream each second, gets its first answer, asks the previous stream once more, and closes that. If the old one answers, no
drop came between the two bindings. Anything else is a break. It does the same before a collection may excuse a loss, after the suspect state has been read.

| Option | Why not |
|---|---|
| Demand that the files of the old generation are still there | `dolt_gc('--full')` replaces them too, and a source that never collected has none |
| One stream for good | No collection would end |
| Replace the stream in each round | A round can wait for its cluster or a download for longer than any deadline, and a delete and collection meanwhile would pause the mirror |
| Count only the error of a closed store | A stream that expired proves nothing either |
| **A chain of streams in the background, each with a deadline of 15 s** | Built |

A round that took what the last one had read ahead used to count as a sight of the source, and so could have excused a break that came after the read. It now counts
from the round that read.

Both streams are asked for the mirror's last root. If only the old one has it, a proxy has led the new one to a second server, which is a break too. That was tried with a stand-in only.
The price, by Dolt's source: a chunk that is asked for during a collection is kept, so a branch that was deleted within the last poll may keep its data until the next collection.

With Dolt 2.3.0, on a busy machine: 20 of 20 quick restores paused the mirror, and 30 collections under a bot that deleted 1,316 branches paused nothing. Nor did one automatic collection under that bot.
A collection takes up to a second longer.
With the primaries frozen it took 14.9 s, since the server enforces the deadline, and no write took more than 55 ms meanwhile. An idle Dolt starts one SQL session a second.

## What cannot be told

Deletes and forces that are pushed into the same store are a user's changes, whatever they are meant for. A proxy that keeps the mirror's connection, and is switched to a restored and
collected server while the first still runs, is missed if the witness changes streams between the read of the lost change and its acceptance, or if the first server has collected the last root too. A branch that is
deleted from a `file://` remote and pushed again at the same commit, with nothing else changed, leaves the bytes of a restore. It pauses.
A branch that is forced back within the second of its last change, and then collected, leaves them too: with Dolt 2.3.0 the root and
every table file equalled those of a restored and collected copy. It pauses as well.

## The cost

A creation without proof of lineage reads the database's part of the retained log, once for each round. That is every new branch of a source without a journal.

## Corner cases

These add to the rules in [Put it behind Dolt](../docs/guides/dolt.md).

Dolt's journal, or another cluster's position, proves that the source went on from what it last gave. Only a journal that deletes
every branch pauses the mirror, since a `dolt clone` of the server has such a one. Without such proof
a change is suspect only if it undoes the latest changes, so that no later commit or new name still stands:

| The source | The mirror pauses at |
|---|---|
| has lost the mirror's last state, as in a promotion, and not by a collection, or has lost `refs/internal/create`, which `dolt init` makes and a clone lacks | any delete, force or return of a ref. If it has had a journal, these count whatever still stands. So does a delete if it has one branch, and the deleted one as `REMOTE/NAME`, as a clone does |
| has collected it while the mirror was not connected: in an outage, an election, or a restart of Dolt, or after the database was dropped or restored in the running server. A mirror or server that stalls for 15 s counts as not connected | any delete, force or return of a ref, whatever still stands, except the delete of a branch that is merged into one which has moved forwards. A restore that is then collected leaves the same files |
| has collected it while the mirror stayed connected | a ref that returns or moves back to where it has been, unless Dolt dates that branch later. If the log no longer tells, any ref that is dated before the log begins |
| has no journal, and still has that state | a ref that returns to where it has been, if the source has nothing that a backup would lack. Beyond the log, the mirror remembers 64 deletes since the default branch last moved forwards. After more, or a force of that branch, any old ref that appears counts |

So a mirror of a `file://` remote also pauses if a user deletes a branch and pushes it again at the same commit, with no
other change since it was created: a restore leaves the same bytes. After a collection that it has watched, the mirror
follows a delete, and a rewrite to a new commit. Deletes and forces that are pushed to the source count as a user's,
so stop the mirror before you rebuild a source by pushing to it. Do so too before a proxy that keeps connections is switched to another running server.
