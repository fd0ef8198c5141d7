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

## Corner cases

These add to the rules in [Types and functions](../docs/reference/types.md).

Trailing spaces count under the default collation and the other `0900` ones. As in MySQL, the older ones, such as
`utf8mb4_general_ci`, `utf8mb4_bin` and `latin1_swedish_ci`, ignore them in comparisons, groups, sorts and unique keys,
but not in `LIKE`.

Under `utf8mb4_0900_ai_ci` and the `unicode_ci` and `unicode_520_ci` collations, `'ß'` equals `'ss'`, `'œ'` equals `'oe'`,
and a combining accent or a control character counts for nothing, as in MySQL. `LIKE` matches character by character.

The collation of a language has its own letters: `'ü'` equals `'ue'` under `utf8mb4_de_pb_0900_ai_ci`, and `'ch'` comes after
`'h'` in Czech. The `_as_ci` and `_as_cs` ones heed accents and case only between texts that have the same letters. A unique key
refuses `'ćh'` beside `'ch'`, or `'こヽろ'` beside `'こゝろ'`, with error 1235, since Dolt's keys for them are equal. `utf8mb4_0900_as_cs` takes both.

As in MySQL, `LOCATE`, `INSTR` and `POSITION` find a text at the first character from which the weights begin with its own. So
`'n'` is found in `'año'` under `utf8mb4_es_0900_ai_ci`, and `'ー'` is not found in `'カード'` under `utf8mb4_ja_0900_as_cs`.
To look for the very characters, write `COLLATE utf8mb4_0900_bin` after the text that is searched.

An index on a column of any of these kinds keeps Dolt's order, in which trailing spaces count and each character has one weight.
It serves conditions and joins, but not `ORDER BY`, `MIN`, `MAX` or [fast lookups](../docs/reference/sql.md#fast-lookups): `ORDER BY name
LIMIT 10` reads every row. Keep a key that you page by in the default collation. Under the `_as_ci` and `_as_cs` collations,
and those with letters of several characters, a range or a `LIKE` reads all keys that have its first letter.

Dolt lets `'a'` and `'a '`, or `'Maße'` and `'Masse'`, share a unique key. Such rows can be read, updated, deleted and
merged, and a search for one finds both. Only a change of the key's own values or types fails on the duplicate, and a
`REPLACE` of one is refused. A foreign key's action leaves the children that are spelt as the other. Under the Unicode
collations before `0900`, Dolt's keys take a combining accent for a space, so a unique key refuses the second of two texts that differ only so.

A column refuses a character that its character set lacks, with error 1366, and does so even under `INSERT IGNORE`. Dolt
counts the length of a `latin1` text in bytes of UTF-8, so in a clone it may give error 1406 for a value with accents
that fills its column.
