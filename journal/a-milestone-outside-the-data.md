# A milestone outside the data

[A disk cannot tell that it is old](a-disk-cannot-tell-it-is-old.md), so a voter asks the others. That fails when they are all old
(Q4), or when the one that is not has left the group (Q5). These were weighed by reading, and only the last was built.

| Option | Why it was or was not taken |
|---|---|
| Do not count the answer of a voter that has no log | It closes Q5, but a cold start with one empty disk would stop for good, and that is an ordinary fault |
| Wait for the followers after a cold start | A follower that is gone would stop the group, and one that is down proves nothing |
| Refuse a change of voters until every file lists the new one | It closes Q5 alone, and the voter that matters is the one that is down |
| Keep the members outside the data directory | It closes Q5 alone |
| **Keep the last applied Raft entry outside the data directory** | Taken. It closes both, with the bound that recovery already has |

The entry is committed, so every rightful leader has it, and refusing a candidate that lacks it never stops a group that has its data.
The file lies beside the configuration, which the systemd unit lets the node write. It is only evidence, and a voter that
loses it behaves as before. But a voter that can never write it would have no defence at all, and a warning is none. It tries beside the
data directory, and otherwise does not start. A stamp of inode numbers inside the directory was weighed for that case: it misses a
snapshot of the volume, and takes every move to another disk for a restore.

It lags by up to a second after a crash, so a copy from that last second passes. It is lost with a machine that is rolled back whole.
[A second one, in memory](a-milestone-in-memory.md), came later for both.

For that case the second option came back with a bound. A cold start waits for the followers' reports for at most 2 s, which is a
redial and one report. Before, a client that kept trying got a write confirmed in the half second until the first follower dialled.
