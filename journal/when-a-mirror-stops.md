# When a mirror stops

## The problem

A mirror compares states, and so it followed a source anywhere: back to an older backup, or to the lagging past of its own cluster.

## Telling a restore from a rewrite

The refs cannot tell them apart, as a user can force and delete their way to any earlier state. These signs were weighed; only the last was built.

| Sign | Why it fails alone |
|---|---|
| The root is one that was seen before | creating and deleting a branch does that too |
| Many refs go back at once | so does a clean-up during an outage, and a restore may undo just one commit |
| The source lacks the chunks of what it undid | so it does after a collection |
| It lacks them, *and* no later change of the log still stands | a backup that has one change has all before it, so this holds of every restore |

What remains ambiguous is a user who undoes the very latest change and collects before the mirror looks. The bytes at the source
can then equal those of a restore, and the mirror pauses. The opposite miss is a restore that only brings back a deleted branch
while the leader is changing, since the last root is kept in memory only.

The first version asked for the old root by downloading it. A node of another cluster answers that with an error and not with
"absent", so the mirror failed for ever instead of pausing. It now asks `HasChunks`.

The pause is recorded by the group, because a new leader has less evidence than the old one had.

With Dolt 2.3.0 as the source, three rounds of create, commit, reset and delete, a `dolt_gc` and another delete did not pause
the mirror. Putting back a copy of the data directory did.

## Loops

A cluster's ID in the roots that it serves catches a mirror of one's own replica. For a loop through other clusters, each mirror
records the chain behind it as a property of the database. The group's own record of mirrors would not do, since the replica that
is asked does not have it. A Dolt server in the loop makes its own roots, and is not detected.

## Changes that the log refuses

A source may delete the default branch, or have twins. Refusing the whole round would be simplest, but after a rename at the source
the new branch would never arrive, and so could never be made the default. So only those changes are withheld, and status says so.

## A collection is no restore

The ambiguous case above was no rare one: bots delete the branch that they last wrote, and Dolt collects by itself. The mirror then paused, and the replicas
went on serving the deleted branch. A Dolt server gives two more signs, and the mirror now pauses only if one of them speaks against a collection.

| Sign | Means |
|---|---|
| Its journal begins as the cursor's did, or earlier than the cursor | An older copy of the directory was put back |
| None of its files is under `oldgen/`, which their URLs show | It was never collected, as after `dolt backup restore` |

Comparing the names of its files with those that the mirror last saw would catch one more restore, a copy that was taken right after a collection. But files are
named by their content, so creating a branch, deleting it and collecting can give the same names again. That restore is now followed, with a gap.

The test with a real `dolt backup restore` found an older fault. The new store's journal begins with an empty root, and is later than the cursor, so the mirror
went on from that root and failed for ever with "the source has no branches". It now starts from a later journal's first root only in a store that was collected.

## Lag

"Synced" was set only by a round that left nothing to read, which a busy source on a long link never has. As a measure of lag it would have raised false alarms.
The mirror now notes a size of the journal, and counts as synced to that moment once it has passed that size.

## Corner cases

These add to the rules in [Put it behind Dolt](../docs/guides/dolt.md).

The setting `mirrors = { atlas = "http://reader:PASSWORD@dolt-1:50051/atlas" }` on every primary also starts a mirror.
It pauses if its first copy would undo anything that the database has. So it does after a change of the URL, unless the source
there is the same database of the same cluster, or is no clone and still has the mirror's last state. A clone that has that
state may add refs and move them forwards. The setting never ends a pause. To end such a mirror,
remove it from the setting and then run `--stop`.

A copy makes the database's branches and tags equal to the source's, in one log entry. If that would delete, force or
bring back any of them, the command lists those and changes nothing until you add `--yes`. Once the log no
longer reaches back to the database's beginning, that includes each new name, since it may be one that was deleted here.

Nothing of an interrupted copy shows. Run the same command on the same primary within a week, and it goes on from what
it had downloaded. If that primary dies during the copy, the database takes writes again after about 10 s.

| Source | What it is |
|---|---|
| `http://[USER@]HOST:PORT/DATABASE`, or `https` | A Dolt server, or a node of another cluster. `https` trusts the primary's system roots, or `SSL_CERT_FILE`. Over `http` the password travels in the clear. Redirects and `HTTPS_PROXY` are obeyed |
| `file:///PATH` | What `dolt push` or `dolt backup` wrote, on the primary's machine. A database's own `.dolt` directory will not do. To follow it, every primary needs that path |

- A source is refused if it has no branches, or shares no history with the database of that name. That includes a
  database made by `CREATE DATABASE`.
- A source in the same cluster is refused, except for a single copy under another name. So is a source that follows
  this cluster through other clusters.
- Never let a source replicate from the cluster, as with `@@dolt_read_replica_remote`: it would bring back what it has just
  deleted. The mirror pauses when a deleted ref returns at a known commit, if both of these hold:
  - Some node may have given it to a Dolt client: it has served a mirror's refs in the minute before, or does not report
    within 5 s that it has the delete. To a new leader, any earlier fetch counts until the mirror has caught up.
  - The source has a remote-tracking ref of that name at that commit, or sets one within 250 ms, which the mirror waits for.
    A tag needs none, nor does a branch whose return a collection has hidden. A tag that is made anew is followed.

  So on a cluster that Dolt clients fetch from, a user of the source can pause the mirror by deleting a branch and
  checking it out again from a remote, until about two minutes after every node has the delete.
- A mirror of another cluster has the refs that its user may read there. It pauses if a change of that user's grants hides
  one, or hides its delete: the source says nothing of a hidden ref, not even that it is gone. So revoke a deleted
  branch's grant once the mirror has caught up. Otherwise give the grant back and run `--follow`, or add `--yes` to delete
  the ref here.
- The mirror withholds four changes, while all others go on: a delete of the default branch, a new branch whose name
  differs from another's only in letter case, the second of a branch and a tag that share a protected name, and a name that is not valid here, such as `HEAD`. It shows as failing
  until you choose another default or rename the branch. Since that delete is only put off, a mirror does not begin
  without `--yes` if the source lacks the default branch.
- A delete or a force of a [protected ref](../docs/reference/security.md#protected-refs) is not withheld: the mirror copies
  nothing more of that database, and shows as failing, until the protection is lifted.
- The source's password is stored encrypted, under a secret in the primaries' key files. No backup, status, log or
  error gives it away.
- An admin can have a primary connect to any address, and copy any Dolt store that its process can read. It reads no
  other kind of file, and follows no link out of the store's directory.
