# Erasing deleted data

**Problem.** A deleted branch's text [stayed on every node](bugs/full-collection-keeps-deleted-text.md), and went into new backups, whatever an operator ran.
A publisher can be ordered to remove data.

## Where bytes rest

| Place | What `gc --full` does now |
|---|---|
| A pack with any garbage, also beyond its recorded end after a crash or a failed write | Moves its live records out |
| A delta or a script whose base is dead | Stores it anew, as before, and now also moves the pack that had the old record. A script gives a point as a step from the dead one, so that record tells of the base |
| A file of the log that begins with pruned entries, also from before a resync | Copies the rest. Each file's first frames are looked at, since such a file need not be the first |
| The Raft log, entries that were replaced, and the old bytes in a reused file | Says the rest of the log again in a file of zeros, and removes the others. `raft.old/` goes once the voter is current |
| Shipments, whose spools hold packs and files without names | Drops the idle ones, as a full disk does. A shared copy that has held its view for a minute is given up, and goes on from its bookmarks |
| A follower's disk cache, boxes, a mirror's abandoned downloads | Empties them. None says what is dead |
| The index, the notebook, the manifest | Nothing more: they have hashes, and no rows |
| Files that a transaction or a transfer holds | Waits 2 s, and then counts them in its answer. They go by themselves |

## Options

Only the chosen ones were built.

| Way | Verdict |
|---|---|
| Overwrite dead records, or punch holes | It writes little, but a seed shares the file and may need those records, and so may an open view |
| Erase in every full pass | A node would copy nearly all its data by itself, to free a few bytes |
| A new flag | `gc --full` is rare, and its user expects it. One that leaves the data unless asked twice is a trap |
| Copy a pack in its own order, without the dead stretches | It would keep neighbours together. But the index is in the order of addresses, so it needs a sort on disk. This is the first thing to try if scans from a cold disk suffer |
| **Move records as for a wasteful pack** | Chosen. It adds no format and no new order of writes, so the crash model covers it |
| Compact Raft's log in memory too | A voter that is a moment behind would need a snapshot. So only the disk forgets |

Copies take at most half of the room by which the disk is short of *filling*, or half the reserve, since a filling disk shortens the cluster's log.
Further passes follow while they get further. [That filled disks beside a backup](bugs/erasure-beside-backup-stops-writes.md), so the reserve is now lent only for room that comes back.

The Raft log needs three more rules. The first draft lacked the first and the last, which reading found:

- **The last applied entry stays.** After a snapshot the disk may still have a log that leads elsewhere, and only that entry's term shows it.
- **The store makes a checkpoint first.** Damage to its last flush passes for a crash, and the Raft log is what makes up for that.
- **An empty last segment gets a record before the next is begun.** Otherwise a failure could leave two empty ones, and the only file with the vote would be tidied away.

The new record is the whole log, and damage to a last record passes for a torn write. So it is written twice.

## Tests

A search for the text finds too little: it may be compressed, a delta or a script. So the store's test accounts for every byte of every pack, after runs of the
crash model. The test of real processes decodes from every byte of every file, those without a name too. At first it passed without the erasure of packs, since
its big deleted commit made each pack wasteful. It now ends a pack before that. Each of eight parts of the erasure was taken out in turn, and a test failed.

An independent, model-run test ran it in a loop on seven nodes for 180 s, beside 200 commits a second, kills, wipes, seeds and an archive.
No confirmed write was lost, and every node and two seeds verified. Where an open transaction or a full disk kept deleted bytes, the answer
counted files. But the command exited with 0, so a script took that for an erasure. It now exits with 2.

## Cost

One primary on three cores of a busy machine, with 500 MB of rows in the page cache, 50 small deleted branches among them, and one writer. Three alternating runs:

| | Before | Now |
|---|--:|--:|
| `gc --full`, s | 4.19, 4.28, 4.15 | 4.86, 4.86, 4.83 |
| The slowest commit meanwhile, ms | 35, 84, 11 | 25, 21, 25 |
| A second one, with nothing to remove, s | 4.44, 4.78, 4.58 | 4.23, 4.64, 4.56 |

Data larger than memory was not measured. There the records are read in no order, and a later scan finds them in none.
A commit pays one test of a slice's length.

## Not reached

Earlier backups and clones, the `damaged*` folders, what an unfinished copy has saved, memory, and blocks that the filesystem has freed.
A refused write stays in the Raft log while it is the last applied entry.
