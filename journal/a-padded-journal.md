# A padded journal

## The problem

[A mirror follows Dolt's journal](following-dolts-journal.md), and took the file's size for the end of its records. Since 2.5.0 that is
[false on Linux](bugs/mirror-loses-padded-journal.md). This is what Dolt 2.9.1 does, by `go/store/nbs/journal_file.go` and `journal_writer.go`.
It was read, and not run.

| When | Dolt |
|---|---|
| It flushes | writes whole records at its own offset, over the zeros, with one `pwrite` |
| The records pass the zeros | writes 4 MiB of zeros after them, so between 0 and 4 MiB remain |
| It stops | cuts the zeros off |
| It starts | cuts the file at the first bytes that are not a record, and pads at its next write |
| A client reads | serves the file as it lies, with no lock, and refuses a range that passes its end |

Three things follow that an appended file never showed. A read can see half a record and then zeros, or zeros and then later records, since it can
be overtaken by the write. A file can become shorter and lose nothing. And two pieces of one download can disagree where they overlap.

## The options

The hard part is to tell the end from damage. A page of zeros among the records looks like the end, and a mirror that stopped there would call
itself current for good.

| Option | Why not |
|---|---|
| A zero length is the end, and a bad checksum means "not yet" | Damage would stop the mirror silently |
| Damage is a bad record that is still bad after `AwaitSync` | It needs every write of Dolt's to hold the lock that `AwaitSync` takes, and it misses zeros |
| Damage is an end with more than 4 MiB after it, or with other bytes than zeros | It builds on Dolt's constant, and the second needs all the padding to be downloaded |
| Take the size that `ListTableFiles` gives | A SQL session for each poll, which is what polling the file avoids |
| **Whatever is no record is the end for now. It is damage if the store has another root, and the journal still ends there afterwards** | Built |

The last uses only that Dolt writes a root's record before it shows that root. So it also catches a later Dolt that keeps its roots elsewhere. The
mirror asks when it first reaches the end, whenever it stops at something other than zeros, and every 10 s. `search` asks too: otherwise a new
leader would land on the last root before the damage, and so go backwards.

## The size of a read

A poll reads the 40 bytes before the cursor and the 4 after it. To read up to the file's size, as before, would download up to 4 MiB for each
change. So a read begins with 32 KiB and grows fourfold until it meets the end. A commit of 1 MiB takes four reads where it took one. One part of the
journal is still all that lies before the end, or about 8 MiB, which the check for a clone's deletes relies on.

The lag, and the aim of a repeated `--follow`, were measured against the size too. They now use the lowest bound of the end that has been seen.

## A check with real writes

Dolt 2.3.0 writes at its own offset, so 150 MiB of zeros were added to its journal from outside. It then took 100 commits of up to 1.5 MB while another
session created and deleted a branch 677 times. The replica had each of those changes once, with no gap.

## What else changed between 2.3.0 and 2.9.1

| Part | Change | Here |
|---|---|---|
| Records, manifest, table files, archives | None in the bytes. Readers check more, and an archive stores a dictionary once | Nothing to do |
| Dolt's reflog | It is made from the journal's roots, and is not served | Nothing to do |
| Remote protocol | Only notes on which calls may be repeated. A server refuses paths with `.` or `..` | A source's path was already cleaned |
| `dolt push REMOTE :refs/tags/NAME` | A root without that tag | Taken like any delete. It has a test now |
| A commit to several branches at once | One root that moves them all | One entry |
| `ARTM`, conflicts | A tenth field lists addresses in the values | Followed. Refusing it would have stopped a mirror at one commit with such conflicts |
| `TUPM` | A twelfth field lists addresses in the keys | [Followed](keys-in-two-orders.md) |
| `DBRV` | The root value of another product | Refused by name |
| Working sets | The walker follows a rebase's addresses, and a merge's head | Working sets are not carried |
