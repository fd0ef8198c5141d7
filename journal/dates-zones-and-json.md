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
