# Files that lose their names

A node [confirmed writes into a deleted directory](bugs/deleted-data-goes-unnoticed.md). There were two questions, and the
options were weighed by reading.

## How to notice

| Option | Why it was or was not taken |
|---|---|
| The link count of the open file | It misses a move, and a file that a seed has linked |
| inotify | An account has 128 instances by default, and the tests run 249 nodes on a machine. It is silent on network filesystems |
| Every name, before each acknowledgement | 2 TB are 8,000 packs, which is milliseconds for each write |
| The same, only when the directory's time has changed | Each checkpoint and each big commit changes it, and a change within one tick of the clock is missed |
| **The Raft log's last file at each append, and the rest each second** | Taken. Whatever befalls the directory is seen before the next acknowledgement |

So a write can be confirmed for up to a second after one of the store's files alone was removed. It is in the Raft log, and in
the seed that is described below. A file that is overwritten in place keeps its identity; that is damage, which checksums find.

## What to do then

The first thought was to report damage, for which a node closes its store and copies afresh, and an only primary exits. That would
turn a mistake into a loss: the open descriptors are the last copy, and closing them frees it. So:

- A node that is in touch with a source opens its directory again, as a restart would. That needs no case for each kind of loss: an
  empty directory is filled, an old copy catches up, and one with a missing file is set aside.
- A voter counts only *another* leader as a source. If all directories are deleted at once, the last leader so keeps its files.
- Any other node stays up and saves nothing. The state is not sticky, so a directory that is moved back needs no restart.
- `seed` copies from the descriptors, and runs the ordinary flush against the target for what waits in memory. Putting the files back
  in place was weighed too, but every mapping and descriptor would have had to be exchanged under the readers.
