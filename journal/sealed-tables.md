# Sealed tables

## The problem

[A tree in doubt](keys-in-two-orders.md) was read whole at its first use after each start, and so were its table's rows. That is every table with a key under
MySQL's default collation. At the rate below, ten billion rows take 40 minutes if they are in memory, and a node that reads through downloads them all.
`TestWritesSearchTheIndexesThatReadsDo` showed it: a one-row `UPDATE` read 630 chunks, where 120 are allowed.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Verdicts in a file of each node | Every new node still reads all once, and one that reads through must never |
| Ask the upstream for its verdict | It needs that file too, or the voters read all after each start |
| A mark in our commits | One pushed table that nobody writes would keep every commit unmarked, or each would have to list such tables. Merges and diffs open root values, and know no commit |
| **A mark in the table's own message** | A large table in doubt no longer has the hash that Dolt would give the same rows. Its trees still do |

## The design

An edit begins with the check of its tree, or with a seal, so its result is sound. The *seal* lists such trees, in 20 bytes after the message's last field.
It travels with the table through branches, merges, renames, backups and clones, and needs no state of its own. Dolt and earlier releases drop it when they
encode the table anew. In case a writer changes a field in place, the seal has a checksum of the schema's address and the roots.

- It is by tree, because an `UPDATE` leaves most indexes alone, and those may be damaged. Checking them all at the first write would make that write slower than before.
- It ignores what a node has merely checked, so the same writes give the same bytes on every voter.
- Tables under 2,048 rows get none, since their check takes under a millisecond.
- A merge takes two tables that differ only in their seals for the same. So does a commit: writes that change nothing [add no seal](bugs/a-seal-alone-makes-a-commit.md).

My first version kept one flag with each tree in memory. A test that gives stored rows another collation then passed an unsorted tree for sound. No statement does that,
but the flag now counts only for the order under which it was set.

## Who can give a seal to rows that nobody checked

A wrong seal gives wrong answers, so each way in which a table comes about was gone through. The tests are in `internal/sql/table/seal_test.go`.

| Way | What holds |
|---|---|
| An edit, a sketch, a tree built ahead | All end in `Map.Settle`, which checks the old tree unless that is sealed |
| A merge by trees | It checks all three versions of each tree, and seals the result. At 81774e5b it left none, so each big merge brought the whole read back |
| Dolt or an earlier release edits the table | The seal is dropped, or fails its checksum. `TestDoltReadsAndWritesASealedTable` clones, collects, edits and pushes with Dolt 2.3.0 |
| A push, a mirror or a publication of a table that is unchanged | The bytes are the same, so the seal is still true |
| An index with the row's key in the wrong order, from releases up to 49fb151c | It is in doubt like one under a collation. 81774e5b did not know of these, so its tag, `RCS1`, is not heeded |
| `ADD KEY` on a text brings a table's other indexes into doubt | They were never compared with the rows, and 81774e5b sealed them as they were. They are now built again, which makes that one `ALTER` dearer by each of them |
| A pusher, or a follower that takes writes, makes one up | It is [checked at the door](#checking-at-the-door) |
| A mirror's source makes one up | It is [believed](bugs/unvetted-seal-is-believed.md). It leaves no verdict or note, so it vouches for no other table, but writes and merges carry it on |

A seal changes a table's address, which the lineage goes by. So `make test-thresholds` runs the SQL tests with every such table sealed. That showed no fault of the product,
but three helpers that stand in for Dolt had to stop sealing what they damage.

## Checking at the door

A pusher [could forge a seal](bugs/forged-seal-is-believed.md), or send an unsorted index of integers, which no reader checks.

| Option | Verdict |
|---|---|
| Sign the seals | Not built. One could not pass through a clone into another cluster, and integers have none |
| Check only a ref's new target, as the other rules of a push do | Not built. A commit in the middle can be read, can begin a branch, and would be the base of the next check |
| **Check each new commit by its first parent** | I had thought that this reads the table whole. But the parent is sound, so only the nodes that differ count |

One walk over both versions of a tree compares each new key with the one before it, and each inner key with its subtree's last. The hashes of the entries that an index gains
and loses must add up to those that the rows call for. If they do not, the whole table decides, since the commit may have mended it. A tree in doubt without a seal is left to its readers,
but for its inner keys. If a follower seals one, the voter checks the base as a reader would, and remembers that.

Dolt 2.3.0 made 133 tables, of about 30 types under keys of each kind, with edits, a merge and `ALTER`s. None was refused. Its own panic left out updates of lines in a spatial index.
An independent, model-run test wrote about 100 tables of 2,150 rows at a follower, and again with db34dfc and 49fb151c, and pushed their clones to new databases. None was refused.
Dolt's own rows were, for [two texts](bugs/dolts-virtual-text-misleads-a-search.md) and [an overflow](bugs/indexed-failing-formula-refuses-push.md) in virtual columns.

A table of a million rows with two indexes, one primary and Dolt on three cores of a busy machine, alternately:

| | Before | After | In the check |
|---|---|---|---|
| The first push, s | 2.39, 2.25, 2.29 | 3.32, 3.21, 3.40 | 0.89 |
| A push of one row, median of five, ms | 109, 121, 124 | 137, 123, 134 | 1 |
| A follower's `UPDATE` of one row, ms | 4.1, 4.0, 3.9 | 5.0, 4.0, 4.7 | 0.3 |

Nearly half of the first is reading the upload again. My first version began an SQL session for each index, which took 0.3 ms more of each commit.

## What it gave

All figures are rough, from five cores of a very busy machine.

One primary, a million rows with an index on names, and a search by a client after each of three restarts, alternating with e9cc2ec0:

| ms | e9cc2ec0 | Sealed |
|---|---|---|
| The first search | 723, 687, 713 | 50, 75, 43 |
| The same, with the machine three times as busy | 1,083, 1,488, 1,354 | 119, 94, 248 |
| A one-row `UPDATE` of the name, median of 300 | 2.56, 2.37, 2.43 | 2.72, 2.42, 1.96 |
| The same, with the machine three times as busy | 11.8, 9.3, 10.5 | 11.4, 12.4, 11.7 |

What is left of the first search was not profiled. It is probably the collation's weights, which a process loads once, for the next table lacks it.
That has one program, with all chunks in memory (`BenchmarkFirstSearchAfterAStart`); 2 ms go to making the cache and the engine.

| Rows | Unsealed | Sealed | At 81774e5b |
|--:|--:|--:|--:|
| 20,000 | 32 ms | 2.2 ms | 8.5 and 1.9 ms |
| 200,000 | 191 ms | 2.4 ms | 67 and 2.1 ms |
| 2,000,000 | 1,383 ms | 1.9 ms | 459 and 2.0 ms |

A commit pays 20 bytes and a checksum of its roots, and is spared the check of its new nodes. The difference is within the noise: `BenchmarkACommitOfOneRow` took
1.17, 1.37 and 2.00 ms, and 1.50, 1.76 and 1.78 in a build that seals nothing.

## What is left

- A mirror's tables, and those that were pushed or stored by an earlier release and not written since, are still read whole once by each node. [A notebook](a-notebook-of-checks.md) now spares the later starts.
- A node keeps no verdicts on a sealed table. So the first version that Dolt pushes after ours is read whole, where it used to cost what had changed.
