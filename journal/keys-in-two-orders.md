# Keys in two orders

## The problem

Since 2.7.8, Dolt passes over characters without weight when it compares keys under a Unicode collation, and over trailing spaces if the collation pads
(`CompareCollatedStrings` in its `go/store/val/codec.go`). Its feature version stayed 7, and nothing in a tree says who wrote it. With a stand-in for that order,
50 of 5,000 names had U+200C, as is usual in Persian. Lookups missed 49 of those, and 180 of the others, because a binary search that meets one misplaced key turns
the wrong way.

Call a key *odd* if it has such a character. Three kinds of tree exist: ours and those of older Dolt; those of newer Dolt; and those that a newer Dolt went on
writing after an upgrade, which are in neither order. The last is probably the commonest.

The new weights are in a version of go-mysql-server that was not available, so they are known only from Dolt's code and tests. Those also hint that a tab's weight
has changed. A design that needs the exact new order could not be checked.

## Options

The last was built first, and [proved unsound](#a-wrong-guess). The second has replaced it.

| | Why not |
|---|---|
| Find out which order a tree has, and use that one | It needs the exact weights, has no answer for an upgraded tree, and a diff across the two orders pairs the wrong rows |
| **Check each tree whole before its first use** | Taken, although a node that reads through must download the index, and every index under `utf8mb4_0900_ai_ci`, MySQL's default, pays after each start |
| Search both ways at each key on which the orders disagree | Cursors, the editor, splices and the differ would each need it, and a range would have to gather strays from its neighbours |
| Sort at a push or in the mirror | It changes hashes, and misses what is stored already |
| Mark the tables that we have checked | A mirror's tables can never be marked, and ours would no longer have Dolt's bytes |
| Check each push and mirrored commit, and mark a database that fails in the log | It would spare the readers of sound databases. But it needs new replicated state, and a pass over every stored commit, backups included, before any tree could be trusted |
| Read warily, and check only on meeting an odd key | It misses ordinary keys in an upgraded tree. Commit ed8b7efd has it |

## How it works

`Tree.Sorted` (`internal/dolt/format/tree/doubt.go`) precedes each search, edit and diff of a tree whose keys have a Unicode collation, and checks all of it.
So one rule covers pushes, mirrors, restores and what is stored already, and it needs no knowledge of Dolt's new weights. Verdicts are kept by address, apart from the
nodes, so the next version costs what changed even if the tree is larger than the cache.

A tree that fails gives way to a sorted copy in memory (`sortedcopy.go`). The copy of the next version is made from that one, and sorts only the leaves that differ.
The first write that needs the copy stores it, after which the tree is ours.

Sorting cannot undo what Dolt did after it missed a key. A primary key that it stored twice is refused when the copy comes out shorter. An entry that it left
behind, or lost, shows when [the index is compared with the rows](bugs/index-compared-by-count.md).
A table without a key is exempt. The stores that Dolt 2.3.0 wrote for our tests have leftovers there from `INSERT IGNORE`, and its reads pass over those already.

[Seals](sealed-tables.md) and [a notebook](a-notebook-of-checks.md) have since spared most of these checks.

## What it costs

Rough figures from a busy machine, for a primary key of 500,000 names in memory, through the engine (`BenchmarkKeysUnderAUnicodeCollation`):

| Keys | Design | First lookup after a start | Later lookup | Update and flush |
|---|---|--:|--:|--:|
| ordinary | wary | 3.4 ms | 176 µs | 202 µs |
| ordinary | whole | 33 ms | 134 µs | 332 µs |
| 1% odd, in our order | wary | 64 ms | 155 µs | 391 µs |
| 1% odd, in our order | whole | 34 ms | 133 µs | 250 µs |
| 1% odd, in the newer order | wary | 678 ms | 204 µs | 496 µs |
| 1% odd, in the newer order | whole | 679 ms | 167 µs | 249 µs |

The warm figures differ by no more than the noise. Keys under any other collation pay one test of a pointer for each search. The change feed has verdicts of its own.
The check of a push and the preview of a merge begin with none, so each reads the whole of such a tree if it compares its rows.

## A wrong guess

The orders agree on all keys that are not odd. So I first had a search run on the stored tree *warily*, and check the tree only if a node on its way had an odd key or was
out of order. I expected that to cover every upgraded tree. A first stand-in for one, which inserted by a binary search over a flat list, disproved that: an odd key sent an
ordinary one far from its place, and a lookup of that one met only clean nodes. In a real tree only a key of an inner node can do so, and it then lies on the path of
that lookup too. With a stand-in that inserts through the tree, all answers were right. But if Dolt later deletes that odd key, or it ceases to end a leaf, the stray is found only by
a read that meets it. Dolt misses that row as well.

An independent, model-run test showed that inserts alone can do it. It looked up every key of 24 upgraded trees of 9,000 keys, with one odd key in 10, 100 or 1,400.
The stand-in for Dolt missed keys in all 24, from 3 to 1,060 of them. We missed 11, 24 and 50 in three, and none that the stand-in found. A `DELETE` then counted such a row
and left it, and a unique key took a second one. Trees that only a newer Dolt had written gave no wrong answer.

Such a tree is in no release's order, and the nodes that a search reads are those of a sound tree, so only a reader of every leaf can know.

## What is left

- Our writes keep our order. A clone in a newer Dolt can miss odd keys, as it can in any tree of an older one.
- Under the collations that pad, our order gives a character without weight the weight of a space. A primary key with both `'a b'` and `'a\u200cb'` cannot be sorted, so searches and
  writes that need the copy are refused.
- So are those of a tree that takes more than half of `cache_size`, or 128 MiB if that is more. A copy in a temporary file would lift this.
- A table that has lost its last tree in doubt, in Dolt or an earlier release, is trusted like any other.

## The rest of Dolt 2.9.1

| Change | Here |
|---|---|
| Descending indexes | Read, searched and kept up. `ORDER BY` sorts instead of using one. The search for a text's other spellings only goes up, so an index that descends by such a text, or by a prefix, is not searched, and is read-only if it is unique |
| `TIME` keeps its precision since 2.4.0 | `TIME(1)` to `TIME(5)` are types like `TIME`, which rounds already. Our SQL can declare them too, or a dump of such a table would not load |
| A value's saving when it moves to a blob is exact since 2.8.5 | It changes a row that ends within a few bytes of its target. Only a table without a primary key finds rows by their bytes, and tries both rules. We write by the old one, so that our own stored rows keep their keys |
| Addresses in the keys of a `TUPM` | Followed. They are not only Doltgres's: a unique index on a whole `TEXT` column has them |
| Operator classes, `NULLS NOT DISTINCT`, a column of commit addresses | Refused by name. The first two are Doltgres's, and the last is only in the plan of a rebase |

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

**Descending indexes** from Dolt are searched and kept up, but `ORDER BY` does not use them. A key that is declared with `DESC` here is stored, shown and dumped as ascending.
A search scans the table if the index descends by a prefix, or by a text of another collation than `utf8mb4_0900_bin`,
and a foreign key then needs another index.

**Invisible characters.** Under a Unicode collation, such as `utf8mb4_0900_ai_ci`, Dolt 2.7.8 and later order a key that has a
character like U+200C, or a trailing space, otherwise than earlier releases and RelayChain do. When such a Dolt writes to an older index, it
can misplace any key. RelayChain finds the keys in whatever order they are stored.

- An index that RelayChain has written is *sealed*, and needs no check, if its table has 2,048 rows or more. One `INSERT` or `DELETE`
  seals all of a table. The seal is 20 bytes that Dolt ignores, except in the table's hash, and Dolt's next write breaks it.
- Each node reads or downloads any other such index whole at its first use, and again after an upgrade. A later version costs only what has changed.
  An index includes the columns of the primary key. The `_bin` and `_general_ci` collations are not concerned.
- An index that is out of order is sorted in memory, and the first write there stores the result.
- Searches, diffs and writes are refused, with the index's name, in the cases below. Scans of the table still work, so make the index
  again, or copy the rows to a new table.
  - It must be sorted, and is larger than both 128 MiB and half of `cache_size`.
  - Two primary keys differ only where one has a space and the other an invisible character.
  - Dolt has missed a key, and so stored a primary key twice, or left a table that has one with more or fewer entries in an index than rows.
- A Dolt that misses a key can also let a twin into a unique index. Both rows are then found. To keep Dolt's own answers right, have it
  make such indexes again after its upgrade.
