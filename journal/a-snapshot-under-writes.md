# A voter's snapshot under sustained writes

**Problem.** A voter keeps 32 MiB of applied Raft log, in memory. If the group wrote more than that while another voter took a snapshot,
the log no longer reached back to the snapshot, and the voter took another. In `TestAVoterCatchesUpUnderWritesThatOutrunItsCopy` it
was still copying after 30 s, some 650 entries behind. A trickle of writes could do the same: a group that is quiet and has all its
links up keeps only 1 MiB, and a voter that is copying has its links up.

The first version of that test passed on the faulty code. It waited for the state `ready`, which the voter shows for a moment after
each snapshot, as a read that it began during the copy is then confirmed. It now waits until the voter is level with the leader.

## Options

- **Keep more log on the leader.** One constant, and it only moves the limit. The log is on the heap, so a first copy of hours cannot be covered.
- **Serve old entries from the leader's Raft files.** Nothing is written twice, but Raft asks for entries under the core's lock, and the files
  also hold entries that a later term replaced. The disk that fills is the leader's. Not built.
- **Catch up from the ledger's log,** which is on disk for a day anyway. It lacks the roster's commands and the Raft index, so the store
  would be no Raft snapshot on the way, and a crash would leave the voter as if it had lost its disk. Not built.
- **Spool on the voter that copies** (chosen). The source sends each 4 MiB that it applies, and the voter puts it in a file. After the
  snapshot it applies the files, syncs, and gives Raft the result as one later snapshot. Raft's part does not change, every step is
  a whole state, and the cost falls on the voter that is behind.

Three voters in one process, on two cores and a real disk, with 9 MB of Raft log a second. Each new connection is delayed by 2 s, so a copy takes
a little over 4 s, which is just at the old limit. Three alternating runs; the first two columns are the old code with `RaftLogBytes` set.

| | 32 MiB of log | 256 MiB of log | 32 MiB and a spool |
|---|---|---|---|
| Until level with the leader, s | 27.1, not in 30, 8.5 | 8.6, 8.6, 8.9 | 10.5, 10.4, 10.6 |
| Peak heap of all three, MB | 267, 178, 276 | 1,105, 1,088, 1,087 | 194, 193, 228 |
| Peak spool | | | 12 files of 4 MiB |

The spool costs one more connection, which is the 2 s. The longer log would fail in the same way at a copy of 30 s.

## What is left

The spool shares the link with the copy's 16 connections. If it falls 32 MiB behind, or has 4 GiB waiting, it ends; the voter applies what it has
and copies again. Spooling at the source would avoid the first case, at the risk of the leader's disk. The last sync is not covered either,
so the voter goes round again until at most two files arrived during it.

## Corner cases

### A voter that lags

A voter that is catching up may append entries that are already committed before it has their chunks. It fetches those
when it applies them, or takes a snapshot if the others have pruned them. A voter that is more than 32 MiB of Raft log
behind takes a snapshot too, and so does one that would need over 10 s to pull the commits of 32 or more entries.
Meanwhile the leader sends it the entries that follow, which it spools to its own disk and
then applies, so one snapshot is enough however long that takes. If the disk has no room for more, or the link cannot
carry the writes beside the copy, the voter applies what it has. It then takes another snapshot, which needs only the
refs and the chunks that are still missing. A voter that is slower than the writes catches up when they ease.
The leader sends a backlog only as fast as it is acknowledged, so that a narrow link carries nothing twice.
