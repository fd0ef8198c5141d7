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
