# Joins and the moving of conditions are planned by our own code

go-mysql-server's optimizer lost conditions, invented others, and once never ended. Nine known bugs came from it, after
five corrections that each guarded one shape of query. Its rules for joins, for moving conditions and for turning
subqueries into joins are now off (`internal/sql/compat/planner.go`).

## The options

| Option | Against it |
|---|---|
| Another guard for each shape | Each earlier guard was followed by a shape that it missed. The faults lie in the search for orders, which cannot be corrected from outside |
| Keep its search, and price merge, range and OR joins out through its coster | The lost and invented conditions come before any price, and so does the endless loop |
| Test every condition again above the join | That removes rows that are too many, and restores none that are missing. It cannot mend an outer join |
| Run all joins as nested scans in the written order | A join on equality would take the product of its tables, which is a hang in effect |
| **A small planner of our own** | About 1,400 lines in place of 750. No merge join |

## Why it is right

- A tree of inner and left joins becomes a chain. The optional side of a left join is one member, which keeps its `ON` and
  comes after all that this reads. Every other condition is tested once, as soon as its columns are there.
- A left join becomes an inner one only under a comparison of one of its optional columns, which no NULL passes.
- Only equalities are inferred, between columns that compare without a conversion and with constants. They are tested
  beside the written conditions, and never in their place.
- An index, a hash table or a sorted list only proposes pairs. The whole condition is tested on each.
- A column is known by its id, and never by its name.
- A condition enters a derived table only for columns that it passes on unchanged, and never passes a `LIMIT`, a window or
  a set operation. A sort is left to an index only through nodes that keep the order.

The engine still turns the constant conditions on one table into ranges of an index, after `table.RangeFilter`.

`TestEveryPlanAnswersAsNestedScansDo` compares generated `SELECT`s, `UPDATE`s and `DELETE`s with a model in Go. It runs 40
seeds, and passed 700 once.

## What it costs

A join with neither an equality nor two bounds tests every pair. Two large tables are joined by searches or a hash table where they were
merged. `EXISTS` runs for each outer row, through an index or a hash table. Hints for joins are ignored.
[What the fixes cost](what-the-fixes-cost.md#joins-and-subqueries) has the times.
