# Operators on stored fields, or cached plans

**Problem.** Only one range of one index [skipped the planner](direct-lookups.md). Sorts, `DISTINCT`, joins and boxes were two to four times slower than in
MariaDB. A join of 20 rows to a table of 20,000 was over 100 times slower, at 50 to 70 a second. The corrections to SQL had since added to the planner's cost: a point
with an expression took 213 and 224 µs against 177 and 199 in 1252a5d, and a small `GROUP BY` 474 and 569 against 367 and 458.

**The two designs.** One keeps the engine's plan for each shape. The other fits a shape to its schemas as a chain of a few operators, whose row is an array of stored fields.
Of the first I built only its ceiling (commit 1aaa804, `BenchmarkKeptPlans`): a plan for each exact text in one transaction, which pays nothing to find a shape or to
put other literals and another branch into a plan. It ran 100 texts where the others ran 990, which favours it too. Microseconds without a socket, three runs on a busy machine:

| | Planned | Kept plan | Operators | Allocations: planned, kept, operators |
|---|---|---|---|---|
| Point | 80, 88, 82 | 12, 11, 11 | 4.5, 3.9, 4.2 | 480, 38, 8 |
| Range of 100 | 191, 190, 191 | 81, 83, 82 | 14, 16, 17 | 1,148, 539, 11 |
| With `ORDER BY` | 272, 287, 257 | 140, 133, 151 | 51, 48, 47 | 1,339, 559, 11 |
| With `DISTINCT` | 327, 360, 301 | 171, 172, 169 | 43, 41, 40 | 1,553, 680, 11 |
| 10 rows by an index | 159, 167, 141 | 39, 39, 53 | 16, 15, 17 | 695, 119, 9 |
| Index join | 410, 373, 395 | 133, 131, 143 | 59, 48, 39 | 1,925, 361, 9 |
| Box | 289, 280, 292 | 112, 87, 130 | 91, 131, 117 | 935, 229, 123 |

Operators won by about three times, except on boxes, where they call the engine's function for each row so that geometry is written once. A cache would have served every statement,
which operators do not. But a plan holds folded literals, index ranges and the tables of one transaction, and each correction that looks at a literal could make a reused plan wrong.

## Staying right

- A plan that does not stream holds its rows until the end, so it can still decline: past 4,096 rows, or when ties or duplicates would show an order that the engine might not have.
  After such waste, the next 16 statements of its shape go straight to the engine.
- One table gives the engine's order, so a query is declined if that would show and the engine might choose another index. I had assumed that it needs an index's first column.
  It searches by any. A join without `ORDER BY` is exempt, since the engine's order there depends on the tables' sizes.
- `TestOperatorsAnswerAsTheEngineDoes` compares the bytes with the planner's. A run of 40 seeds and 60,000 statements, a third of them direct, found no difference.
  Five seeds of an earlier form also agreed with MySQL, once `ß` was left out: MySQL's default collation takes it for `ss`, and Dolt's does not.

The comparison found no wrong row from the operators, and four wrong answers from the planner, all now corrected: `name IN ('a', 'A')` gave each row twice through an index that ignores case;
a sort was dropped over a self-join, and over the NULLs of an outer join; and an outer merge join that ran backwards made up a row.

## Smaller steps

All were kept, though the machine's noise was about 15%.

| Step | Effect |
|---|---|
| Guess an integer key's place in a node, and skip the offsets of equally long keys | searching was over a quarter of an index lookup. In two pairs of runs: joins +31% and +11%, index lookups -2% and +11%, points -18% and +21% |
| Sort by an abbreviation of the first key | `ORDER BY` from 44 and 37 µs to 37 and 29; `DISTINCT` from 45 and 48 to 36 and 34 |
| Touch each line of a leaf when a scan enters it | `ORDER BY` +27%, +16%, +35%; ranges from -10% to +22% in seven pairs |
| Skip to a box's next cell within the leaf | one run, 82 µs against 91 to 131 before |

## Twice the better peer was missed

[The figures](figures-of-the-second-release.md#reads-beside-mariadb-and-postgresql) are mostly ahead, but not by that much. By `perf`, 62% of a point read is in the kernel, and a third of a range or an index lookup.
Most of the rest waits for memory: a node costs a miss each in the cache's set, its entry, the `Node` and the bytes, one after another. Finding a batch of rows level by level would overlap
those, and is untried. `BEGIN` and `COMMIT` still go through the planner, and so does that slow join once it has an expression.

## Why point reads kept only 1.25 of two cores busy

I suspected Go's network poller, which would have gone away with more connections. But 4, 8, 32 and 128 of them all gave 1.3 to 1.5 cores. The kernel's `schedstat` gave the reason:

| Two cores of a busy machine | Running | Ready, and waiting for a core | The cores were idle |
|---|---|---|---|
| RelayChain, 8 connections; 64 | 1.34; 1.23 | 0.70; 0.79 | 0.22; 0.01 |
| MariaDB, 8; 64 | 1.45; 1.91 | 3.6; 50 | 0; 0 |

Our two threads were ready all the time, and waited behind other processes. Linux shares a core among threads, and MariaDB has one for each connection. It was not measured on an idle machine.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

These statements skip the planner, as text or prepared, and give the same rows and column descriptions:

```sql
SELECT [DISTINCT] columns FROM [database.]table [AS OF 'revision'] [[LEFT] JOIN other ON other.key = table.column ...]
    [WHERE condition AND ...] [ORDER BY columns] [LIMIT 10 [OFFSET 20]]
SELECT COUNT(*), SUM(a), AVG(a), MIN(b), MAX(b) FROM ... WHERE ...
SELECT relaychain_position(), hashof('revision'), @@relaychain_last_write
SET @@relaychain_min_position = 5
```

| | What is fast |
|---|---|
| Columns | also a tag, as `tags->>'$.name'`, `tags->'$.name'` or `JSON_EXTRACT` with one path that has no wildcard; and a shape in `ST_AsBinary`, `ST_AsText` or `ST_AsGeoJSON` |
| Conditions | `=`, `<>`, `<`, `<=`, `>`, `>=`, `BETWEEN` and `IN` between a value and an integer, `DOUBLE` or `VARCHAR` column; `=`, `<>` and `IN` between a tag and a text; `IS [NOT] NULL`; one relation, such as `MBRContains(ST_GeomFromText(?), spot)`, that a spatial index serves |
| Joins | up to four tables of one database, each found through an index by a column of the same type and collation. Without `ORDER BY`, the rows may come in another order than the planner's |
| `ORDER BY`, `DISTINCT` | numbers, `CHAR`, `VARCHAR`, `DATE` and `DATETIME`; with a `LIMIT`, first of all one `ST_Distance` or `ST_Distance_Sphere` from a value. End the order with the primary key: ties may send the query to the planner |
| Size | any, for one range of one index in its own order. Anything else may look at about 4,000 rows, and list as many values |
| Tables | with a primary key and no virtual column. Texts that are compared must be `utf8mb4`, in a collation that [keeps the order of its keys](../docs/reference/types.md#collations), such as the default |

The connection must use `utf8mb4`. The text may have comments, but no `/*+` or `/*!`, and 2,048 bytes beside those and its
values. `AS OF ?` lets one prepared statement serve every branch.

Other queries are planned each time. A long read and a join through an index use up to four cores each, and a large
write up to twelve, as far as the node's [`cpus`](../docs/reference/settings.md#the-process) are not taken by other such work. `LOAD DATA`
converts its file on any that the node has.
