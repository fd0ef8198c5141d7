# A notebook of checks

## The problem

A mirror's tables cannot be [sealed](sealed-tables.md), since their hashes are the source's. So one with a key under a Unicode collation was read whole after each start,
before its first answer: hours at 2 TB. The findings in memory also had one budget for all inner nodes, so in a big table the lowest would push out the others.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Remember the tables that have passed | The mirror moves on while the node is down, and the next version has no earlier one to compare with |
| Put verdicts in the log | Spares new nodes too. But it is replicated state, and the voters would read all before they could mirror it |
| Save the caches of verdicts as they are | A verdict has the first key of its subtree, which would outlive a deleted branch |
| **Save one number for each inner node that has passed** | A new version costs the subtrees that differ, and the way to each neighbour's first key |

## Why it is sound

- A note is filed under a hash of the question and the subtree's address, so no write, collection or restore can outdate it.
- The order between subtrees is checked afresh. That a tree is out of order is never noted.
- Another build may sort or compute differently. A version that someone must remember to raise would be forgotten, so the file's checksum covers the program's own bytes. An upgrade therefore reads once more.
- The sums that compare an index with its rows had a seed of the process. They now use SHA-256 with a secret that is saved beside them.

Each of three levels keeps the latest 100,000 to 200,000 notes. The file is replaced whole, away from any query, and not more often than 100 kB a second allows.

`TestWhatANodeHasCheckedIsNotReadAgainAfterAStart` holds the first search of 200,000 rows to under a twentieth of the chunks that it read without notes.

## What it gave

One primary with an unsealed table of a million rows, and a client's first search of its index on names after a restart. Rough, from a busy machine.

| | ms |
|---|---|
| e9cc2ec0, at every start | 723, 687, 713 |
| With no notebook, or one that was cut short | 947, 995, 914 |
| With the notebook, of 5 kB | 50, 65, 63 |

So a node's first check takes a third longer, probably for SHA-256. With the machine three times as busy, the rows were 1,083 to 1,488, 1,598 to 1,926, and 76 to 227.
A commit to a sealed table does not touch the notebook. The file is read, and the program hashed, as the node starts, and not by the first search as at 81774e5b.

## What is left

- Each node still reads such a table once, and seeds and backups do not have the file. A copy of it is good on any node with the same program.
- At 2 TB most notes of the lowest level are forgotten. So after a start, each changed place costs the few thousand leaves under one node of level 2.
- The check of a push has no notebook.
