# Leads on replication

| Lead | What was found |
|---|---|
| A replica does not borrow while its relay slowly fills in its log | Read, and not run. Since c65bb90 an upstream that lacks the log that a node needs is not sound (`lacksLog`), so the node borrows |
| A rename may hide an unfinished resync from `promote`'s refusal | Run on the program: a relay was resynced over a slow link, the missing branch was renamed, and the primary was killed. `promote` refused, and named the branch by its new name |
| While no voter leads, a borrowing follower moves to another at each tick, and logs each move | Seen in a storm on a starved machine. It stays with one once there is a leader, and no answer changes |
