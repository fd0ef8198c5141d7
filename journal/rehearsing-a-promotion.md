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
