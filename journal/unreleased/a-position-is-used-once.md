# A position is used once

*This describes [work that was never released](README.md), and not the product.*

A promotion used to go on at the next position, so each lost position came to name a second entry. Four faults had that root, or lay
beside it:

- A bare `@@relaychain_min_position` passed for a write that a restore had undone.
- A former leader applied its unconfirmed write in the old epoch, so one position of one epoch had two entries.
- An epoch named only its parent. After two promotions and pruning, a node that had more was resynced, and a deleted branch came back.
- A backup that was tried on a spare machine stopped all three living primaries.

## Where an epoch begins

These were weighed by reading, and only the last was built.

| Option | Why it was or was not taken |
|---|---|
| Require `@@relaychain_min_epoch` | Every program must carry two numbers, and one that forgets gets wrong answers |
| Skip a fixed distance, such as 2^32 | Two promotions from one backup land on the same positions |
| The count of epochs in the high bits | The same, since a restored copy cannot know the count |
| **Begin at the epoch's number, the time in microseconds** | Taken. An earlier epoch would need a million entries a second to get there. It is below 2^53 until the year 2255 |

The price is positions of 16 digits, about 5 more bytes for each position or incarnation in an entry, and the end of arithmetic. A type
check listed every sum, difference and conversion of a position, about 30 that mattered. Reads of the log may begin inside a hole and give
the next entry, which kept `position - 1` and the bisection of `AS OF` right. Only the places where a client names a position refuse.

The epoch in each entry records the last position that was kept, in the place where its start was. The head lists the earlier epochs, so
the holes travel with every manifest, snapshot and heartbeat, and no pruning loses them. The list could have been a ref in the log, but a
follower must judge an upstream before it takes anything from it.

Earlier releases left no holes and no such list. If a node is two of their epochs behind and needs a snapshot, nothing can tell whether it
had more, so it stops.

## Writes in doubt

Putting everything beyond the saved commit index into the new epoch is safe, but that index is saved lazily. After a crash it would
renumber confirmed writes, and stop every follower that shows them. So a lone voter counts all its log as committed, and any other asks the
survivors for the hashes of their next entries. My first idea was to apply those writes already in the plan. But an equal entry may have
been committed at another Raft index, so a voter that then rejoined its group would be corrupt.

## A copy or a successor

Nothing in a later epoch says whether it replaces the group or is a trial beside it.

| Option | Why it was or was not taken |
|---|---|
| A flag for trials | Safety would be opt-in |
| Stop if the group has written nothing since the time of the promotion | A quiet cluster would be stopped, by a clock |
| **Stop only if the later epoch has all the group's entries, and never because it dialled a voter's link** | Taken. Stopping then loses nothing |

So a lost majority that comes back, against the runbook, with entries that the new epoch lacks, is no longer stopped. It takes writes, and
reports `fork`. Followers of the new epoch never use it.

## What the simulator found

With promotions at random moments, seeds 35 and 46 ended a hold early. A promotion raised each member's best position to the floor, so a
member below the floor made no progress that counted.
