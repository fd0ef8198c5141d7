# The parts of a table

## The problem

`sql/table` had 24,051 lines in 142 files, and nothing said what a line might touch. A merge could reach into a cursor, and a
statement into a lineage. The aim was no package over 11,000 lines, by moves alone.

## The cuts

A throwaway program on `go/types` listed each use of each declaration. For a proposed cut it gave the uses that pointed upwards,
and the names that would cross. It then made the moves, so a cut could be tried in a minute.

| Cut | What it showed | |
|---|---|---|
| Merges, writes and plans above the table | The table's declarations alone still had 10,900 lines, and it used small helpers from all three | Kept. The helpers moved down |
| Lineage and diffs as packages of their own | They use each other: a diff follows renames, and the search for hidden drops reads a diff. Merges need 70 names of the lineage | Both stay in `merge` |
| The lookup join in `plans` | It drives the cursor of `Rows`, of which it would have exported most | Stays in the table |
| Sketches in `write` | The writer reads them | Their type stays in the table, and their making has moved |
| The coder, below the table | 31 names cross | Kept, as `coding` |
| The checks between rivals | Only merges need them, by one more name | Kept, as `overlap` |

| Package | Lines, without tests |
|---|--:|
| `table` | 10,441 |
| `table/merge` | 9,190 |
| `table/write` | 2,755 |
| `table/coding` | 732 |
| `table/overlap` | 625 |
| `table/plans` | 593 |

## The cost

About 200 names of the table are exported now, most of them members of `Contents`, `Writer`, `Editor` and `Root`. So the cut does
not hide the table from the packages above it. It hides them from the table, and from each other.

The tests that run SQL need the plans, and so lie outside the package, on the fixture in `tabletest`. None was dropped.

An exported name can be shadowed where types are embedded: a field `Dirty` would have met the method `Root.Dirty`. So the depth of
every promoted selector was compared before and after.
