# Rehearsing a promotion

A voter's Raft log has writes that its store lacks: the last second before a crash, or all that follows a commit which it is still
fetching. The plan must say what they become, and must not change the node, which may yet go on in its group. These were weighed by
reading, and only the last was built.

| Option | Why it was or was not taken |
|---|---|
| Count the writes | Some meet conflicts and make no entry, and a count says nothing of lost commits or of what survivors show |
| Apply the committed ones in the plan | One without its chunks opens a gap, with which the node cannot be a voter again |
| Apply them to refs in memory | A second way through rights, decisions and salvage, which could differ from the real one |
| **Apply them to a clone of hard links** | Taken. It is the real code, and works for a running voter too |

The chunks are fetched into the node's own store first, so the promotion does not depend on a survivor that answered only the plan.

Writes in doubt belong after the new epoch's first entry, but only a first entry can list lost commits. If it took a ref back before
them, a delete of that ref would meet a conflict and the branch would return. So when both occur, one promotion begins two epochs.

## Corner cases

These add to [the runbook](../docs/guides/runbook.md).

In a restore, `--dir` tells `promote` of the relays and replicas, so that `wait` counts them before they have joined. A
follower that was not emptied carries on if it is no further than the backup, and otherwise stops.

To try a backup out on a spare machine, do steps 2 and 3 there with a copy of one primary's files, with `--all-named` and without
`--dir`. That cannot disturb the living cluster. But give the copy no follower that also lists a living node, which would take it for a real promotion.
Nor `seed` the copy to the cluster's path in a bucket, where it would pass for a real restore. The cluster's next `seed` notices that and exits
with 2, and `restore` of the path then asks you to name a backup.

Users, protections and forgotten names are as they were at the backup, so repeat the removals that came later. A
backup that a release up to 9cc68fa made of a follower cannot know who was forgotten. Its restore shuts out every relay
and replica that you do not name with `--admit`, which also takes patterns; `forget --undo NAME` admits one later. A follower's
own data from an earlier release can look the same until it has followed upgraded primaries, so `promote` then asks for `--admit` too. Every
token that `token --list` showed ends, since the backup cannot know which were revoked: make new ones. A plain copy of
a relay's or a replica's data directory cannot be told from a survivor, so run `forget 'token.*'` after promoting one.

`AS OF`, `undo` and `seed --at` refuse the times between the backup and the restore. A backup that was made out of the
primaries' reach counts as made at its last entry.

Primaries do not start from a backup without `promote`, nor from a plain copy of their directories.
