# Failed syncs

**The problem.** When Linux fails to write pages, it reports that once to each open file, and then holds the pages as clean. That has two halves.
Within a process, whichever call comes first takes the error, and a later or concurrent sync succeeds. After a restart, reads still find the
bytes and a sync succeeds, although the disk lacks them. We knew from [a test on a real filesystem](bugs/failed-sync-is-trusted-after-restart.md).
Our own tests could not know: Pebble's disk in memory keeps the bytes dirty after an injected failure, so the next sync saved them.

**The rule.** Bytes are durable only if no sync or write-back of their file has failed since this process wrote them. Whatever is in doubt is written again.

## What Linux does

ext4 with its default options on Linux 7.3, over a device that failed one write of 50,000 bytes and then worked again. Each row ends by dropping the cache and reading.

| After the failure | In blocks that the file had | At its growing end |
|---|---|---|
| Sync again | succeeds, and all the bytes are gone | succeeds; the read gives zeros in one run and `EIO` in another |
| Write again, and sync | all there | all there |
| Drop the cache, write again, and sync | all there | all there |

## Options for the Raft log

| Option | Verdict |
|---|---|
| Write the last frame again at each start | Chosen. No frame follows one whose sync has failed, so only the last is in doubt. It needs no room and no new format |
| Drop the cache, and read what the disk has | Not built. `POSIX_FADV_DONTNEED` is only advice, and each later append would first read its page |
| Copy the last segment to a new file, as the store does with its log | Not built. A start would need 4 MB of room, and write as much |
| Leave a mark when a sync fails | Not built. The disk is failing just then, and a kill may come first |

A wrong guess: that ext4 would leave a failed extent marked as unwritten, so that writing it again in place would be lost too. The table above says no, for that kernel.

`BenchmarkOpen` starts on a cached log of 256 MB. In three alternate runs on a busy machine it took 285, 303 and 288 ms before, and 287, 280 and 323 ms after.
The added work is one frame and three syncs, however long the log is.

## The audit

These are all the product's syncs. Pebble is used only by tests and the simulation. **Mended** marks what was wrong. The Raft log, the store's files, seeds in a directory and restores
have tests on `disktest.PageCache`, which fails as Linux does. The other rows were read.

| File | Within a process | After a restart |
|---|---|---|
| Raft log, a frame | Each try writes the whole frame again | **Mended:** a start writes the last frame again |
| Raft log, a new segment | Its header is written again, and it is named only after that sync | **Mended:** a start syncs the directories. Records went to a segment whose name might not be durable |
| Raft log, the spare segment | It is made afresh | It is made afresh |
| The store's open pack | It is abandoned, and the chunks go from memory to a new one | The log names chunks only after their sync |
| The store's log | It is abandoned likewise | What is replayed goes to a new file. **Mended:** if that failed, `SyncAdmitted` passed over replayed chunks, so a voter could log an entry that rested on them |
| A spool's pack | **Mended:** a failed write-back was forgotten, so the stage could be saved or admitted. Every file of the store now keeps its first failure, in a `disk.Syncer` | No manifest names it, so it is removed |
| A stage's own packs and runs | The failure was final already, and is now the file's | The same |
| A saved stage | Its index names only synced records. After a fault of the disk it is dropped | The same records. Bytes beyond them count as garbage |
| Index and refs runs; packs of merges and passes; prepended log | The work ends, and its files are removed | No manifest names them |
| The manifest and its spare | Each try writes a new draft. If the last sync fails, the files of both manifests stay | The directory is synced before anything is removed |
| A seed in a directory | A failure empties it. **Mended:** a new directory whose name failed to sync stayed, and the next try trusted it | Without its manifest it does not open, and no seed goes into it |
| A restore from a bucket | A failure ends the command, and the manifest comes last | **Mended:** [the next try writes again](bugs/resumed-restore-trusts-failed-sync.md) what it keeps. Without its manifest it does not open |
| Milestones, `EPOCH`, `DISTRIBUTORS`, keys and settings (`atomicfile`); `CLOCK-DOUBT` | A new file each time, named only after its sync | The name leads only to synced bytes |
| `raft/STARTED` | The start fails | **Mended:** it had its name before its sync, so the mark of a copy could be lost. It is now written as `CLOCK-DOUBT` is |
| `roots.v1.db` (bbolt) | The transaction fails | It has no confirmed data, and is discarded if damaged |
| The disk cache; scratch files | Never synced | Each record of the cache has a checksum. Scratch files have no names |

## What is left

- A name whose sync has failed is [given again](bugs/failed-directory-sync-is-trusted.md). That was tried on a model, and not on ext4 without its journal.
- The unconfirmed end of a failed write is [cut off, or left out](bugs/end-of-failed-write-is-unreadable.md). If the disk refuses the cut and that end becomes unreadable, a start reports damage.
- Files that another program has copied into place are synced at best, and not written again.

## Corner cases

### Each fault of the store

| Fault | What happens |
|---|---|
| Power loss or kill | The store starts at a whole prefix, no shorter than what it reported durable |
| Full disk, failed write or sync | The open pack and log are abandoned, and the same writes go to new files, tried every 200 ms. Reads go on; Apply waits at 32 MB. A stage whose file has failed is neither saved nor admitted |
| Restart after a failed sync | The page cache may hold bytes that the disk lacks. So a start [writes again](failed-syncs.md) the log that it replays, and the last record of the Raft log |
| Damaged pack | The chunk is fetched from upstream, checked against its hash and stored again. A full pass then replaces a pack that has lost its end |
| Damaged chunk that no other node has | It goes when it is garbage, and `verify` runs a full pass before it reports one. If three passes in a row need it, the store reports damage |
| Unreadable sector | The same as wrong bytes in that place |
| Damaged index | Up to 4 kB in each 256 kB is worked out from parity, and the run is rewritten |
| Worse damage to the index; damaged refs, log or manifest; a missing file | The store reports damage. The node must set its files aside and copy afresh |
| The directory or a file is deleted, moved or replaced while it is open | Nothing counts as durable until it is back. Every flush checks the directory, and every append its file of the Raft log; all other names are checked each second. A seed then copies the open files |

Damage is found when the bytes are read. Damage within the very last flush before a crash looks like a flush that never
ended, so the store starts from just before it.

`relaychain verify` reads all chunks, refs and entries, each file from end to end. Its sorting takes about 80 bytes a chunk of
temporary files. With less than three times as much to spare, it makes several sweeps.
