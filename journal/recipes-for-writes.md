# Recipes for writes

**Problem.** The tail of real edits is those of over 1,000 rows, and much of their lag came before `COMMIT`. An upsert of
3,000 points took 161 ms and 655,000 allocations. A one-row `UPDATE` took 0.18 ms, three quarters of it to parse and plan.

All figures here are rough: single runs on three cores of a busy machine with AMD EPYC cores.

## The options

| Option | Judgement |
|---|---|
| A second writer on stored tuples, as in a prototype | Not built. It checked no ranges, and each of the hundreds of corrections to conversions would be needed twice |
| [A scanner for `INSERT`s](rows-without-the-parser.md) that hands the planner's literals to the plan of the first row | Ported, and replaced before it landed. It knew no geometry, upsert or parameter, kept an expression for every value, and did nothing for one row |
| [A direct `UPDATE`](direct-updates.md) beside the fast lookups | It succeeds in one way only, and has its own rules for transactions, one of which it once forgot |
| Keep the syntax tree of a shape | Saves only the parser, which was a quarter of the cost |
| Keep the whole plan, with parameters for its constants | The corrections settle a plan by the types and values of its constants, so it would be wrong for the next |
| **Plan a sample, and keep only what its constants cannot change** | Chosen |

Package `literals` finds the constants that are a *whole* value of a row or an assignment, or the value of a key. The
text without them is the **shape**, and the statement with only its first row or key is the **sample**. The parser, the
planner and all corrections see the sample. From its plan comes a **recipe**: the columns, the other assignments'
expressions, and the table's defaults and checks. The recipe feeds the same `insertion`, `updateFound` and `deleteFound`
as a plan does, inside the same `Session.Query`. So conversions, foreign keys, rights, locks and reruns exist once.

- The scanner takes only constants that the planner cannot refuse. So it can check the text in one pass and evaluate in
  another, and keeps no tokens.
- Any error or warning in the sample's plan, and any key that is not plainly a value of its column, sends the whole
  statement to the planner before anything is written.
- A session keeps a recipe only if its expressions call nothing but a short list of functions. A seeded `RAND()` has
  state, and a plan may have folded a `NOW()` inside a larger expression.

`TestRecipesWriteAsPlansDo` compares both ways on generated tables and statements, with changes of modes, schemas and
locks in between: results, errors, warnings, `LAST_INSERT_ID()` and the hash of all that is stored. It found one fault of
mine. I had thought that no correction touches a spatial call's arguments, but `POINT(NOW(), 1)` takes the date's digits.
After that, 2,000 seeds with 44,736 statements showed no difference.

## What each change gained

`go test ./internal/sql/engine -run '^$' -bench Edits`, in ms without the commit. The rows lie scattered among 100,000,
with JSON, a point, a spatial and a secondary index. Each line adds one change. Runs of one build differ by up to a fifth.

| | Insert 1,000 | Upsert 3,000 | Replace 1,000 | Update 1,000 | 1,000 updates | Delete 1,000 |
|---|--:|--:|--:|--:|--:|--:|
| Planned | 33 | 161 | 56 | 11.1 | 184 | 6.6 |
| Recipes (a3ff6913) | 7.4 | 92 | 29 | 7.2 | 41 | 4.3 |
| No error is worded for a duplicate that is expected (4ccb4e89) | 8.2 | 60 | 22 | 8.8 | 46 | 5.6 |
| JSON is stored without building its tree (0adc6be5) | 5.2 | 44 | 15 | 7.6 | 41 | 4.3 |
| The writer remembers the row that it found (d3becd73) | 5.2 | 39 | 11 | 6.7 | 40 | 3.0 |

I had expected the conversions to lead once the parser was gone. Instead a third of an upsert was the error for each
duplicate, mostly its two stack traces. And two costs were quadratic (8df66533):

| 1,000 keys | Before | After | Cause |
|---|--:|--:|---|
| `SELECT ... WHERE id IN (...) ORDER BY id`, with JSON and `ST_AsText` | 45 | 7.2 | To drop the sort, the engine compared each range with every other |
| `SET geom = CASE id WHEN ...` | 237 | 19 | Each row tried the branches in turn |

## In a cluster

`relaychain-check bench --scenario changesets`, with five nodes on those three cores, one run each. These are ms before
`COMMIT`, median and p99. The newer build has other changes too, and the last line rests on five changesets.

| Rows | db34dfc | b6cd309b |
|---|---|---|
| up to 100 | 4.3, 10 | 3.6, 14 |
| up to 1,000 | 11, 40 | 7.2, 11 |
| up to 10,000 | 60, 302 | 25, 123 |

Over a connection, 1,000 one-row updates of a million rows took about 170 ms before `COMMIT`, and PostgreSQL 18's took
186. **That misses the target of 0.7,** and the `COMMIT` then took 254 ms against 5. Most of the 170 is probably the
round trips. Polling the socket inside a transaction was not tried, and imports of 300 MB were not measured.

## The distance left

The roofline is an estimate. A scattered row needs one search of the tree, about 1.5 µs of cache misses. Reading its 130
bytes of text, encoding it, and sorting its five entries should take 1.5 more. So 3,000 upserts could take 9 ms on one
core. **They miss their target of 20.** What is left has no peak:

| Of an upsert | Share |
|---|--:|
| Fitting values to columns, twice for those of `VALUES(column)` | 19% |
| Index entries and the batch of edits | 15% |
| Searching the tree | 13% |
| Reading constants and WKT | 11% |
| Sorting the edits | 11% |
| Encoding the row, twice; decoding the old one | 8%; 5% |

Not built:

- Converting rows and searching the tree on other cores. That is two fifths of an upsert, but a conversion may warn, and
  so needs a stand-in for the session. It saves no CPU.
- Recipes for a `?` inside an expression, for other keys than the primary one, and for texts that ignore case.
- Reading a long list of keys without the parser and the planner, which are half of that query.
- Anything for `LOAD DATA`, beyond its JSON. It still converts a table with geometry or checks on one core.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

These statements, as text or prepared, are planned by their first row or key alone. A connection keeps the plan for the
next that differs only in its constants, until it sets a system variable other than `autocommit`. Results, warnings and
errors are the same as for any other write.

```sql
INSERT [IGNORE] INTO table [(columns)] VALUES (constants), ... [AS new] [ON DUPLICATE KEY UPDATE ...]
REPLACE INTO table [(columns)] VALUES (constants), ...
UPDATE table SET a = constant, version = version + 1, ... WHERE id {= 5 | IN (5, 6, ...)} [AND version = 3 ...]
DELETE FROM table WHERE id {= 5 | IN (5, 6, ...)} [AND ...]
```

| | What is fast |
|---|---|
| Constants | numbers, texts, bytes, `NULL`, `DEFAULT`, `NOW()` and `?`; `POINT`, `ST_SRID`, `ST_GeomFromText`, `ST_GeomFromWKB` and `ST_GeomFromGeoJSON` of constants |
| Other values of `SET` | any without a subquery, a variable or a `?` |
| `WHERE` | names the whole primary key, and compares integers, bytes, or texts in the default collation |
| Tables | An `INSERT` must leave out generated columns. An `UPDATE` or a `DELETE` needs a table without virtual ones |
