# Roots for Dolt clients

Dolt sees a remote as one root chunk over a map of all refs, and pushes by swapping that root. The cluster has a log and no such
chunk. Keeping the map current on every node would put a tree edit on the path of every change, for clients that most nodes never see.
So a root is made when a client asks, from the previous one and the log between them, and lives in a bbolt file beside the store.
The first root of 40,000 branches, with a mirror reading all of it, took under 0.75 s; a `dolt push` of one row there takes 0.18 s
(loopback, busy machine).

## Where the position goes

A root must be a version. Otherwise creating and deleting a branch brings the old root back, and a repeated Commit looks like a new one.

**First: an extra ref**, `refs/tuples/relaychain` (f912d6f). Push, fetch and clone all took it, and I built a second, unstamped map
for clones so that they would carry no trace of it. Then `dolt backup restore`, the best way out with 40,000 branches, copied the root
as served, and `dolt fsck` refused the result: "unexpected ref type (tuples)".

**Chosen: a trailer** after the FlatBuffer in the root's chunk (a3ba8df). No field points at it, so it changes the address and nothing
that Dolt reads. The client does not carry it into its new root, and need not: only the old root's position matters. This also removed
the second map.

## Which root a call belongs to

A clone reads its refs from one call and its files from a later one, and an idle server asks about chunks of a root that is days old.
The protocol has a token that the client echoes, and from reading the client I expected to put the root in it. My own test client
passed. The real `dolt clone` failed at once: it copies its store object after the first Root call and drops the token. So the root
is now the last one served on the same connection (c6c7656), with the present root as the fallback.

## What an idle writer needs

A Dolt server that pushes on write panics when told that a chunk of its old root is absent. Three things stand in the way:

- A primary keeps the last root of each writer's connection on disk, with the commit chunks that it names. These are copied when the
  root is made, since they may be collected before anyone asks again. The limit is per user and host, so that a script that pushes all
  day does not push out the one root of an idle server.
- Before Dolt writes a node of the ref map it asks whether every address in it is present, and it reads no newer root until it has
  tried a Commit. So a collected *neighbour* of the ref would block it for ever. A collected head is therefore reported present, but only to a
  client whose own root names it; any other must send it again.
- A chunk that cannot be found is an error with the cure in it, never "absent". With its roots wiped, the real server logged a failed push
  and kept running.

bbolt rather than Pebble, without a measurement: this is a cache, and a full disk must give an error, not end the node.

## Smaller choices

- A download's URL lists its chunks' addresses, 128 at most, and is signed. A table of pending downloads would have needed a bound,
  and a client may locate far ahead of what it fetches.
- Uploads stay as the files that Dolt sent until the Commit, and are checked for wholeness before they count as present. One that is
  found incomplete later is dropped, or no second push would ever send the rest.
- A full clone must be told each file's chunk count first, so it takes a walk and a list in memory. I set a limit (16 million chunks)
  instead of spilling to disk, since `dolt fetch` needs no list.

## Corner cases

These add to the rules in [Put it behind Dolt](../docs/guides/dolt.md).

RelayChain reads and writes Dolt's format `__DOLT__`, feature version 7, and refuses another by name. It is tested with
Dolt 2.3.0. For later versions up to 2.9.1 it follows Dolt's source code, and is tested with stand-ins for what they
write; no such version has been run. Dolt adds fields without raising the feature version. A chunk with one that
RelayChain does not know, and that may hold an address, is refused by name: a push then fails, and a mirror shows as
failing.

Dolt's stored functions are not run,
but `SHOW CREATE FUNCTION` and a dump with `--routines` have them.

In a shallow clone, name the branch: `dolt pull origin main`. Dolt 2.3.0 fails on a bare `dolt pull` there if another
branch points below the clone's depth, as it does with its own remotes.

A clone or fetch sees one position of the log, whatever is deleted or collected meanwhile. A stale node refuses it, as
it refuses a query. Chunks move over URLs that are signed by the node and last for an hour, so a load balancer must keep
a client on one node.

A node keeps the roots that it has served to Dolt clients in `dolt/` in its data directory, and makes new ones if those
are damaged.

### Pushing

Any primary takes `dolt push` from a user who may write: plain, `--force`, new tags, and deletes of branches (`:branch`)
and of tags (`:refs/tags/v1`, which Dolt 2.3.0 cannot send).
A push to a name that is not yet a database creates it. A follower refuses a push, and names the primary.
`relaychain status` has that primary's HTTP address.

- Each ref that Dolt pushes is one log entry, confirmed like any other write.
- Pushes to different branches do not disturb one another.
- If the pushed ref changed since Dolt read it, even if it was deleted and created again at the same commit, Dolt reads
  it again and decides afresh.
- When Dolt repeats a request whose answer was lost, it gets the first answer. There is no second entry, and a branch
  that was deleted in between stays deleted.
- A new branch whose name differs from another's only in letter case is refused. Dolt can check out only one of such a
  pair, and cannot list the branches of a restored database that has one.
- The first branch that is pushed to a new database is its default, and a push that would delete the default is refused.
  A tag alone creates no database.
- Every chunk is checked against its hash, and a push with a missing or damaged chunk changes nothing.
- `dolt backup sync` to a primary replaces all branches and tags of the database.

### Push on write

With `@@dolt_replicate_to_remote` Dolt forces the
branch at each commit, which would remove the cluster's own writes, and it drops a push that fails. Dolt only logs the
refusal, so the status shows it as `push_on_write` for an hour.

A delete or a tag that cannot be told from that route is refused too, and the error names the SQL call to use:

| The push | Do |
|---|---|
| deletes a ref or moves a tag, from Dolt before 2.0 | `CALL dolt_branch('-D', 'edit')` or `CALL dolt_tag('-d', 'v1')` on a primary |
| has its connection cut | Run it again |
| goes through a proxy that moves calls between connections | Use SQL, or have the proxy forward TCP |
