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
