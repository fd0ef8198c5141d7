# Dates, time zones and JSON

## The problem

A `TIMESTAMP` ignored `time_zone`, `STR_TO_DATE` ignored PM, `'2024-04-31'` was read as 3 April, and 1234567890123456789 was rounded in a
JSON column. The engine's source showed two roots. Its date parser drops characters from the end until some layout fits, and every JSON text
goes through `json.Unmarshal` into doubles. Both sit inside types that the engine recognises by their Go type, so no subtype can replace them.

## Own functions

Wrapping the engine's functions would have fixed their arguments, but not their result types, paths or arithmetic. So packages `calendar` and
`jsondoc` have MySQL's rules, the functions are written over them, and constants, casts and written values are converted before the engine sees them.

## Where a TIMESTAMP is converted

Two designs were weighed, and only the second was built.

1. Keep UTC inside the engine, and wrap each use of a `TIMESTAMP` in a conversion. That orders the repeated hour correctly for free. But a missed use is
   wrong all year, and a wrapper changes a type that references to the expression have already copied.
2. Convert in the table's codec. Every reader and writer passes it: scans, index bounds, defaults, `LOAD DATA`, `ALTER TABLE` and the direct path.

The second is wrong only in the hour that repeats, where an `UPDATE` of another column would move an instant. A time in that hour therefore carries a mark
in its `Location`. The engine's conversions drop the mark, so a statement that has read a second pass and then stores an unmarked repeated time is refused.
A comparison with a constant, and `MIN` and `MAX`, still go by the wall clock in that hour.

## What the generator found

It expands a grammar of about 60 statements for each seed, and runs them as text and prepared. Its first 18 seeds gave 39 differences. Wrong guesses that it corrected:

- A skipped time is not moved forward when it is written. MySQL refuses it.
- The parser has no `DAY_HOUR` after `INTERVAL`, and index ranges failed on a bound outside the range of a `TIMESTAMP`.
- A hash join told the JSON numbers 1 and 1.0 apart.
- `JSON_REMOVE(j, '$.a[0]')` removes `a` itself when that is no array.

Some of MySQL's answers were taken out of the grammar rather than matched: no summer time after 2037, arithmetic on `'2024-00-10'`, `TIMEDIFF`
reading `'07:08:09'` as a date, and a `BETWEEN` that begins on an impossible day, or mixes a number with a text beyond a `TIMESTAMP`'s range.

## Costs

Milliseconds for 160,000 rows through the `mysql` client, in three alternating runs on a busy shared machine of 32 cores:

| | 1252a5d | First version |
|---|---|---|
| `SELECT j` | 236, 183, 212 | 899, 972, 967 |
| a filter on `j->>'$.name'` | 809, 901, 886 | 929, 889, 1014 |
| `SELECT ts` | 151, 158, 157 | 184, 168, 155 |
| a filter on `YEAR` and `+ INTERVAL` | 1422, 1384, 1358 | 390, 411, 365 |

The old build sent a document's stored bytes. MySQL's form has spaces and another order of keys, and parsing for that cost over four times as much.
So a stored text without escapes is now reprinted without being parsed. That takes 384, 413 and 370 ms, against 174, 204 and 215 for the old build.

## Dolt

A real Dolt 2.3.0 cloned a table that was written at `+07:00`, showed the instant in UTC and every digit of the numbers, and pushed rows back that a replica
showed correctly in `Europe/Paris`. Dolt's own `->` rounded 1234567890123456789, also when it recomputed a generated column.

## Corner cases

These add to the rules in [Types and functions](../docs/reference/types.md).

- The default zone is UTC on every node, whatever the machine's own. `SYSTEM` means UTC too, and is shown as `+00:00`.
- The program has the zone database built in. It prefers the machine's if there is one, so keep that equally current on
  all nodes.
- A `TIMESTAMP` column refuses a time that the zone's clocks skip. A time that they repeat means its first pass.
- A stored instant of the second pass survives `UPDATE` and `ALTER TABLE`, and sorts in its true place. A statement that
  would lose it, such as `INSERT ... SELECT`, is refused: run it in `+00:00`.
- In the hour that a zone repeats, comparisons go by the wall clock, as MySQL's do when it uses no index. Use the zone
  `+00:00` to go by the instant, as `MIN` and `MAX` always do.
- An index on an expression that reads a `TIMESTAMP` is computed in UTC, and is not searched.
- Dolt does not convert a `TIMESTAMP`. A clone shows UTC, and what Dolt stores is taken for UTC.

A column takes a time in RFC 3339 with a `Z` as UTC. Summer time goes on after 2037. A `TIMESTAMP` whose local time is
before 1970 or after 2038-01-19 03:14:07 cannot be written.

### Fractions of a second

A `TIME` column rounds to whole seconds, and a `TIME(1)` to `TIME(6)` column to so many digits. Before 2.4.0, Dolt has only
`TIME(6)`: its clone shows a `TIME` column as that and cannot read a table with a `TIME(1)` to `TIME(5)`, and a `TIME` column
that it created is a `TIME(6)` here.

### Dates that do not exist

| `'2024-04-31'` in | Gives |
|---|---|
| a function or a `CAST` | `NULL` and a warning |
| `=`, `<` and the other comparisons | error 1525 |
| `BETWEEN`, `IN`, or a text column that is compared with a date | a value before all dates |
| `INSERT`, `UPDATE` or `DELETE` | an error, and nothing is changed. `INSERT IGNORE` stores `0000-00-00` |

One date in a `BETWEEN`, or in an `IN` of several items, makes dates of all its texts unless it has a number too. So, as in
MySQL, `name IN (day, 'x')` holds for every name that is no date: write `name = day OR name = 'x'`. A `TIME` is compared as a
text with a constant that is no time, such as `''`. As an end of `BETWEEN`, that constant is midnight.
A `TIME` that `IN` or `BETWEEN` seeks among dates is on today's date.

`0000-00-00` can be stored unless `sql_mode` has `NO_ZERO_DATE`. A date whose month or day alone is 0 can never be
stored. `EXTRACT(WEEK FROM 0)` is NULL, like `WEEK(0)`.

### JSON

Documents are stored as text, as in Dolt, and a clone has the same digits. Dolt's own functions round integers above
2^53, and so does a JSON text that is inserted in Dolt.

Since a stored document is a text, it does not remember the types that it was made from. `JSON_TYPE` calls a stored date
a `STRING`, and a stored decimal that a double prints alike, such as 2.5, a `DOUBLE`. MySQL says `DATE` and `DECIMAL`.
`JSON_TYPE` is refused for a document that the statement itself makes from a date, a time or an unsigned column.

For the same reason, comparing a JSON value with a date or a time fails with error 1235. Compare its text:
`j->>'$.day' > CURDATE()`.

A JSON value in `BETWEEN` is a number beside numbers. Between texts, compared with bytes, or beside a `BIGINT` in a new formula or check, it gets error 1235.
`JSON_VALUE` with `RETURNING`, `ON EMPTY` or `ON ERROR` is refused. So is a shape inside a document, for which there is
`ST_AsGeoJSON`. A view that uses `MEMBER OF` is stored in a spelling that Dolt cannot query; write `JSON_CONTAINS`.
