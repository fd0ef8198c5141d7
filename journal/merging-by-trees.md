# Merging by trees

**Problem.** Merges [headed the tail](figures-after-datagrams-and-patches.md) of real edits. One of 10,500 rows took 212 ms on five
cores: 28 to find the smaller side, 37 to put each of its rows into a writer, 13 for the trees, and 125 to pack and ship rows
that every node already had. The first two ran on one core.

## The roofline

A node that only one side changed is in the result as it is. So the work is in those that both changed: three reads, one write and one
hash for each, or about 25 µs. The benchmark's big merges have 600 to 1,300 of them, since `main` is edited all over. Their patch need
only say where to change sides, in a few bytes for each run of rows.

## The trees

`tree.Merge` (f0602258) goes through base and both sides at once. Where base and one side have the same subtree or the same run of entries, it takes
that range of keys from the other side. Each index is merged so by itself, without a look at the rows: an entry belongs to one
row, so if no row was changed twice, no entry was. A unique index is also searched for values that both sides added.

It gives up at an entry that both changed, and the rows are then merged one by one as before. So are those of a table without a key, of
two schemas, of a unique key whose equal values lie apart, and up to 16 rows of any table. A property test holds the two ways to the same bytes.

| `BenchmarkMerge`, ms on five busy cores: 3,000 rows a side | By rows | By trees |
|---|--:|--:|
| Each alone, beside one of the other side's | 19.5 | 17.6 |
| In runs of 20 | 7.1 | 1.3 |
| In one or two runs | 12.8 | 0.2 |

That leaves out the time in which the old way found the rows. I first meant only to make that way parallel. It would still have
computed each index entry again, and rewritten every leaf of the smaller side.

## The patch

A merge's proposal expects the merged branch to stay where it is. So its nodes may be sources too (0fce3f4d), and a subtree that it has
is neither sent nor listed for the voters.

| Way | |
|---|---|
| Take each node from the side that it is more like | no change of format, but the other side's rows in it travel again, and its children's addresses. Not built |
| **A script has two cursors** | one step that was never written, a skip of nothing, swaps them. Old patches mean what they did |

A follower that keeps only `main` finds those sources in its cache, where the bundles of other branches go. If they have left it,
it loads the merge by hash, and its first reads wait for that.

## Figures

Medians of one run before and the mean of two at 3c55e5d9, on an idle machine with 32 cores, three voters and 16 MiB of cache, with the benchmark's changesets one after another:

| Rows that the branch gathered | fb5be24a: ms to confirm; kB | Now |
|---|---|---|
| Under 1,000 (31 merges) | 11; 7 | 13; under 5 |
| 1,000 to 5,000 (9) | 63; 78 | 38; 20 |
| Over 5,000 (3) | 260; about 350 | 45; 34 |

One edit of 1,200 to 3,500 rows takes 17 ms, and one of 4,500 to 10,000 rows 78. Small merges gain nothing. A big one costs less than its rows as one
edit, and a middling one still more: its rows come from many changesets, and lie further apart.

Half of a merge's CPU in the trees is reading. Keeping what it has read until it is packed saved a twentieth of its CPU, and no time that three
alternating runs could show, so that was dropped.

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

A value is carried into another type or collation only if it converts back to itself; otherwise the table clashes, and the error names the row.
A change to or from `TIMESTAMP` clashes. So does one of a key, except to a wider type, a smaller integer or a shorter text. If both sides
changed a type alike, the table clashes where they may differ in an old row that did not fit, or in a value that the type rounds or spells otherwise.

A merge costs what the smaller side changed, however old its base is. It reads the whole table if both sides rewrote it, or if one
replaced a column by a copy or dropped one in which the other has values. Of the commits since the base it reads only those that Dolt or an earlier release made, reverts, and those that
add, drop or rename a table or a column, or fill an empty table. It reads all if both sides added the same `AUTO_INCREMENT` key, or changed such a table alike.

- If one side has given a table's name to another table, a row that the other side changed merges only if the new table has it as it
  was. So a dump that is loaded again still merges. A copy that was created under another name, and swapped in, clashes with any change of the table.
- If that side still has the old table under another name, and began an empty one, rows that the other side added or deleted clash too.
- If the sides inserted into an `AUTO_INCREMENT` table while it had different names, a key that both added clashes, even if the rows are equal.

In a table without a primary key, rows are paired by its only `NOT NULL` unique index, or by that of its
`AUTO_INCREMENT` column. Without one, equal deletes clash if a new schema has made the deleted row like one that stays, or if both
sides also added or edited rows. A delete beats an edit of nothing but an added column whose default is random or reads the clock.
Unique keys, [foreign keys](../docs/reference/tables.md#races-and-merges), checks and `NOT NULL` are tested on
the result, and in strict mode no formula may divide by zero. A new row is refused if the other side has added a required column without a default.
If that was added with a constant one, as by Django's `AddField`, the row gets it, provided that every row of that side still has it, which takes a read of the table. Otherwise run the migration on both sides.
A merge runs no `UPDATE` of a migration on the other side's rows. The error names up to ten clashes.

Branches that have merged each other crosswise have several common ancestors. `dolt_merge` merges those first, and
compares both sides with the result. If the ancestors clash, it succeeds only when each of them leads to the same
tables.

Most commits end in 32 bytes that Dolt keeps and does not read. They name the nearest earlier commit that a merge must read.
