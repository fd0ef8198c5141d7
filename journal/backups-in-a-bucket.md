# Backups in a bucket

## The problem

A seed was hard links on the node's own disk. To get it off the machine took a script, and a copy that was cut short looked like a backup until the bad day.

## Who talks to the bucket

| Option | For | Against |
|---|---|---|
| The node | the bytes take the shortest way | nodes need keys, or get them in a request. An admin could make a node call any address, and its memory holds the parts |
| The command, on a local seed | no new request | it works only on the node's machine, with its account |
| **The command, on a stream from the node** | no node has keys or calls out | the bytes pass through the command |

The command sends the hashes that the bucket has. The node makes a seed, answers with its list and then the other files, and removes the seed when the
request ends. A request for each file would allow uploads side by side, but the node would have to keep and expire sessions. So there is one upload
at a time. Its rate against a distant service was not measured.

## What names a file

A file's number is unique only in one life of one directory: a wiped node, or `seed --at`, uses it again for other bytes. Name and size would thus
pass a wrong file for present. Files are named by SHA-256, for which the node reads all of its data at each backup. A cache of hashes would save that.

Files are shared under one path, and not across the bucket, so that a path can be copied, deleted or granted as a whole. Nothing is removed, as that
would need a lock against running uploads. A list is written last, and that alone makes a backup. A file's last bytes are withheld until its hash is
known to be right, so a stream that breaks leaves no object under a good name.

`restore` checks the files' hashes, and then runs `verify`, since a hash of a file says nothing of damage that the node already had.

## The library

minio-go adds 1.7 MB to a stripped program of 86 MB, and allocates 0.4 MB at the start. An idle replica had 12 to 13 MB of its own memory with it, and 12 to 15 without
(rough; eight of each). Its sources of keys are listed one by one, so leaving out the metadata service takes no switch. Amazon's SDK was not tried.
The test runs against SeaweedFS.

## Corner cases

These add to [the runbook](../docs/guides/runbook.md).

`seed` prints the new backup's own URL. `restore` takes that, or the path for the backup there with the highest
position. A copy that `seed` has called damaged or partial counts only by its own URL. `restore` checks every byte, and a new
node can start from the result. If the backup is damaged, it fails, leaves the files in the folder `damaged`, and names the backup before.
An interrupted `restore` leaves only the folder `restore.unfinished`, and the same command goes on from it. Both commands wait for a slow link, and fail once one
request has stalled three times, for 105 s in all.

Only the files that the path lacks, or that are damaged there, are sent, so ask the same node each time. The rest of the backup is read from the
bucket and checked. All of it passes through the command, so run that near the node and the bucket. An interrupted `seed` leaves no backup, and the next goes on from there. Backups under one path share
