# Subqueries as statements of their own

## The problem

Ten statements with subqueries were answered wrongly or refused, and two of them deleted the wrong rows. The engine's source showed three
common causes. It runs a correlated subquery by putting the outer row before each inner row, and each kind of node has to count those columns.
It turns `EXISTS` into a join after looking only at filters. And its planner finds aggregates by how they print.

## Options

- **Hide the unsafe shapes from the rules that unnest.** We already did so for `IN`. It leaves the counting of columns, which is what fails
  beside windows, in `GROUP_CONCAT` and in lateral joins. Not built.
- **Put the outer values in as literals, and plan again for each row.** That would use indexes for ranges too, but costs a planning for each row. Not built.
- **Plan each subquery once, as a statement with parameters.** Chosen. The outer plan sees a function of some columns, which its rules handle well.
  The price is that the optimizer cannot search for a parameter, and that its joins keep rows between runs, so we plan those parts ourselves.

## Speed

Two tables of 100,000 rows in memory, through the MySQL driver, on a busy 32-core machine. Each figure is one warm run, and repeats differed by
up to a half, so only the large ratios mean anything. The middle column lacks the step that lists a subquery's keys.

| Milliseconds | Before | First version | Now |
|---|---|---|---|
| `EXISTS` on an indexed key, all rows | 121 | 207 | 258 |
| `IN` on an indexed key, all rows | 742 | 225 | 276 |
| `EXISTS` for one outer row | 18 | 20 | 0.7 |
| `EXISTS` that an index narrows to 100 rows | 76 | 56 | 1.5 |
| `IN` that an index narrows to 100 rows | 2.1 | 58 | 2.7 |
| `EXISTS` over a join, 100 rows | 6.7 | 1,560 | 3.9 |
| `EXISTS` with a `>` besides its key | 528 | 843 | 1,058 |
| `EXISTS` above a left join | 272 | 630 | 822 |
| A correlated `COUNT(*)` on an index | 1,283 | 811 | 972 |
| The same without an index, 100 outer rows | 3,709 | 51 | 66 |

Running a subquery for each outer row was 200 times slower where the inner side is small, which is why its keys are now listed first.
The two shapes that are no longer joins stay two to three times slower. We kept that, since the engine's join planner proved unsound around outer joins.

## Wrong guesses

- We meant to respell a subquery's aggregates and restore them after planning. The check of `ONLY_FULL_GROUP_BY` goes by the old spelling and
  refused the result, so the tags now stay, and only where the statement has two aggregates of one name.
- To let `HAVING SUM(b.x + 1)` find its column, we first added `FIRST(b.x)` to the clause. The planner notes only the first such column.
  Passing the condition through `ORDER BY` works.
- Giving `CREATE TABLE AS` an empty list of columns fixed their nullability, and broke defaults that are expressions.

## What the generator found

Of about 90,000 generated statements, those that differed showed faults that need no subquery: the join planner dropped conditions around
outer joins (an inner join on an optional column now runs as a loop), `WHERE` was moved into the optional side of one, a filter took a constant alias for a column of its name,
and `CREATE TABLE AS` made optional columns `NOT NULL`.

MySQL 9.6 is an imperfect judge here. About one seed in 30 crashes it. It drops the `LIMIT` of an `EXISTS` from a view, gives rows for a correlated
`INTERSECT` whose sides share none, and answers some views differently from their own queries. So the comparison takes only answers that
MySQL gives both with and without its rewrites, and the generator avoids the first two. A long run still shows a few differences in 10,000, to be read one by one.
For a text against a `DATE`, and an `ENUM` against an integer, MySQL's `IN` disagrees with its own `=`; ours follows `=`.

To compare again, start a MySQL that is restarted when it ends, and run:

```sh
RELAYCHAIN_TEST_MYSQL=127.0.0.1:3306 go test -tags gms_pure_go ./internal/sql/compat -run SubqueriesAgainstMySQL -subquery-seeds 1000
```

## Corner cases

These add to the rules in [Types and functions](../docs/reference/types.md).

### Joins

A join adds one table at a time, in the order that looks cheapest by the tables' counts of rows. Hints such as
`JOIN_ORDER` and `STRAIGHT_JOIN` have no effect. `EXPLAIN PLAN` shows how each table is added.

| Its condition has | Runs |
|---|---|
| Equalities that an index of the table serves | as a search for each row (`LookupJoin`). An index that serves only some is searched until that has cost as much as a hash table |
| Other equalities, also `<=>` or an `OR` of up to eight | through a hash table of the table's rows, in memory (`HashJoin`) |
| A lower and an upper bound on numbers or dates, as with `BETWEEN` | through the table's rows, sorted in memory |
| Anything else | by testing every pair of rows |

### Subqueries

Scalar and row subqueries, `EXISTS`, `IN`, comparisons with `ALL`, `ANY` and `SOME`, and `LATERAL` tables answer as
MySQL does, at any depth, and in `UPDATE`, `DELETE`, `INSERT ... SELECT` and `CREATE TABLE ... AS` too. `IN` and `ANY`
compare values just as `=` does. A derived table or `WITH` with `RAND()` or `UUID()` has one set of rows in a statement.
A random key of `GROUP BY` cannot be selected: compute it in a derived table.

### How subqueries run

`EXPLAIN PLAN` shows which of these a query gets.

| Subquery | Runs |
|---|---|
| Without a reference to the outer query | once. If a column is compared with it, or sought among up to 2,000 of its values, that column's index is searched |
| `EXISTS` or `IN` over stored tables that are smaller than the outer one or narrowed by an index, and leave 2,000 rows or fewer | first, and an index of the outer table is searched for its keys |
| Any other, and a `LATERAL` table | for each outer row. An equality with an outer column uses an index, or else a hash table of up to 1,048,576 rows that is built once. A `BETWEEN` on outer columns uses the sorted rows |

### Subqueries that are refused

| Refused | Write instead |
|---|---|
| An aggregate of only outer columns, such as `(SELECT MAX(a.x) FROM b)`, when the outer query has no `GROUP BY` or aggregate of its own | the aggregate in the outer query |
| `UPDATE` with a `LATERAL` table, or with a `LEFT JOIN` of `JSON_TABLE` | a subquery in `SET` or `WHERE` |
| In `ON DUPLICATE KEY UPDATE`, a column of the query's tables that it does not select | `INSERT ... SELECT` and then an `UPDATE` with a join |
| In a subquery of that clause, a name that is both a column and an alias of the query | another alias |
| In a subquery's `HAVING`, an outer column that the subquery also aggregates from a table of the same name | an alias for the outer table |
| `VALUES()` inside a subquery of `ON DUPLICATE KEY UPDATE` | the subquery in `INSERT ... SELECT` |
| `FROM a, b JOIN LATERAL (...)`, where the lateral table refers to `a` | `a CROSS JOIN b JOIN LATERAL (...)` |
| `IN`, `ANY` or `ALL` between a `DATE` and a text that has a time of day, except as a plain condition between columns, with no `=` of a constant in or beside it | a `CAST` of the text |
| A recursive table in a subquery's `EXCEPT` or `INTERSECT` | `NOT EXISTS` or `EXISTS` |
| A `FULL JOIN` that refers to an outer query or includes a lateral table | a `UNION` of two outer joins |
