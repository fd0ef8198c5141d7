# What a node does with damaged data

A node whose refs or log are damaged must recover with no operator. For a follower that is simple: delete the data and copy it
again. For a voter the same rule could destroy the last copy, if one fault has hit every voter or there is only one.

The first version renamed a voter's data directory to `data.damaged-TIME`, because a rename is one atomic step, and left it to
the operator to delete. I knew that this fails on a mount point, and wrote that in the manual. That was the wrong call: a disk of
its own at `data` is the normal deployment, and a fault test that mounted one there saw the voter fail 50 starts in a row. Each
incident would also have left a full copy behind.

Now the files move one by one into a directory inside `data`. A crash halfway could leave a store without its Raft log, or the
reverse, so the directory has another name until the move is complete, and a start that finds that name finishes the move
first. The copy goes by itself once the voter has caught up from a leader, or while it is copying from one with under a tenth of
the disk free. If the voter is damaged again before then, the earlier copy is the one kept, as the later is only a part.

A primary with no other voter does not move anything. If it cannot open its data it exits, and names the two ways back. Otherwise it
[serves on](bugs/first-follower-stops-only-primary.md).

## Corner cases

### A damaged voter

A voter that cannot repair a chunk which a write builds on, or whose log or index is damaged, goes on with what still works, and goes on
repairing. It gives the lead to a sound voter, and takes a snapshot over damaged refs that keep it from applying an entry. Once the others can carry on, it takes
no more entries, and when they have saved more than its Raft log has, it [copies afresh](../docs/guides/runbook.md#data-is-damaged). They must be a majority with a sound
voter in it. Several damaged voters go in the order of their names.

These add to [the runbook](../docs/guides/runbook.md).

If its refs, index or log are damaged, a node copies afresh by itself. One that has stopped at a fork does not, and a
primary waits until a majority without it has saved all that it has. It keeps the old files in `data/damaged` until it has caught up or needs the room. If there was a promotion
meanwhile they may be the only copy of something, so they stay, as `data/damaged.before-EPOCH`, until you remove them.
An only primary that cannot open its data exits and leaves it alone: promote a follower, or restore a backup. So does one of two.
A primary that needs a damaged chunk to apply a write goes on asking the other voters and the relays, and its status says `disk`.
