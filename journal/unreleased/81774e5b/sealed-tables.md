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

## What it gave

The first search of an index on names after a start, with all chunks in memory. Rough, from a busy machine (`BenchmarkFirstSearchAfterAStart`); 2 ms go to making the cache and the engine.

| Rows | Unsealed | Sealed |
|--:|--:|--:|
| 20,000 | 8.5 ms | 1.9 ms |
| 200,000 | 67 ms | 2.1 ms |
| 2,000,000 | 459 ms | 2.0 ms |

## What is left

- A mirror's tables, and those that were pushed or stored by an earlier release and not written since, are still read whole once by each node. [A notebook](a-notebook-of-checks.md) now spares the later starts.
- A pusher can forge a seal. He could as well push an unsorted index of integers, which nothing checks.
