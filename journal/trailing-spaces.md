# Trailing spaces under PAD SPACE collations

## The problem

MySQL ignores trailing spaces under `utf8mb4_general_ci`, `utf8mb4_bin` and the other collations that most dumps name. The engine and
Dolt's keys never do. So `=`, joins, groups and unique keys gave other answers, and the manual only said so.

## Options

| Option | Why not |
|---|---|
| Refuse to store trailing spaces, everywhere or in indexed columns | Ordinary dumps would not load, and tables from Dolt have them already |
| Pad in the tree's order | A clone could not search the tree |
| Trim before comparing | It is wrong for order: padding puts `'a\t'` before `'a'` |
| Widen each search to one range and filter | A key such as (country, id) would read a whole country for one row |
| Probe every padding of a new unique key | Up to 255 searches a row, and more with two columns |

These were ruled out by reasoning; none was built or timed.

## What was built

A search for a point, or for the twins of a new unique key, seeks from one number of spaces that occurs to the next. After each, the next
column still narrows the search. [Characters with several weights](characters-with-several-weights.md) are found in the same way.

The price is that such an index is not in SQL's order. It cannot serve `ORDER BY`, a merge join or a fast lookup. That cost was not measured.

## What the comparison found

The first version tested whole rows, and broke reads that an index covers. It now tests the keys. Generated scripts beside MySQL 9.6 then
showed that `RANK` finds its peers by itself, and that `IN ('a', 'a ')` searched twice. A written case showed that the parser drops the
`COLLATE` of `SET NAMES`. After these, 40 scripts of about 290 statements each agreed.

MySQL itself misses `'a\t'` for `LIKE 'a%'` through a `utf8mb4_bin` index, so the scripts avoid that pair.

## The engine's other functions

The 386 functions were listed against the tests, and those that no test named were sent to both servers with 20 kinds of argument.
Wrong were `STD` and `VARIANCE` of integers (rounded), `$1` in `REGEXP_REPLACE`, `\w` beyond ASCII, `RAND(seed)`, and several functions
on addresses and encodings. What is left of the engine's own is now on an allow-list. Refusing one of them showed a further fault:
`ORDER BY ... LIMIT 1` dropped the error and returned the first row.

## Subquery seed 3303

It was worked through row by row, and MySQL is wrong. For three outer rows the set under `= ALL` always holds 2, and for the other three it is
empty. That gives six rows for the id 2 and three for each other id, as we answer. MySQL has four.

## What new seeds still find

About 300 new seeds of subqueries gave two differences. In seed 70132 MySQL sorts wrongly, by a reading of the query. In seed 70038,
`CREATE TABLE AS` makes a `DECIMAL` with 30 places from the union of an `INT` and a `SUM`, where MySQL's has none. Seventy seeds of scalars gave five:
a `BIT` in `IF` and in `INSTR`, the digits shown of `LEAST` and `GREATEST` of a `FLOAT`, and a `TIME` that keeps its fraction. Unions in a derived table, and those with an `IF`, have since
been given MySQL's places; seed 70038 itself was not run again. The others are not mended.
