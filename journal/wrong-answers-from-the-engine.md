# Wrong answers that came from the engine

## How they were found

We knew of one: go-mysql-server drops an UPDATE that changes only case under a case-insensitive collation. Its own suite
(about 10,000 checks here) found none of the others. A generator did. It makes tables of all types with small pools of awkward
values, and asks each query twice: once as written, and once inside `IF(..., 1, 0)`, which no index or join method can use.

I expected it to find faults in our index code. Nearly all that it found were in the engine:

| Fault | Mended by |
|---|---|
| `<>` with a fraction on an indexed DOUBLE or DECIMAL excludes nothing | making no range of it |
| a bound is rounded to the column's type, so `>` can lose rows | searching with `>=`, then testing the row |
| two equalities on one binary column panic the planner | making a range of the first only |
| `IN` ignores the collation, compares times as text, and rounds to the first number's type | rewriting it when the plan runs |
| a merge join on several columns goes wrong at a NULL, often to no rows at all | our own comparison |
| a hash join ignores the collation, unless the key is one column of one type | hashing the text by its weights |
| `IN (subquery)` repeats rows under a collation; `NOT IN` forgets NULLs | keeping it a subquery |

A later reading found what that generator had missed: a join that searches an index converts each key to the column's type, and drops
the equality. So 2.5 found 3, a `DATETIME` found its day, and a long text failed the statement; and after any `<=>`, `=` let NULL find NULL.
Keys of another type are now checked before the search, and `=` is tested again. Hiding such equalities from the planner would
have been shorter, but makes the join quadratic.

That test then disagreed with a hash join, and the scan was the one at fault: the engine rounds whatever a `DECIMAL` column is compared with
to the column's scale, so 2.5 equalled 2.549. The generator had such values all along, but both its spellings, and Dolt, rounded alike.
A literal is rounded while the plan is built, so the parser hides it; other operands are given a type that rounds nothing when the plan runs.
Checks and generated columns are evaluated outside a plan's nodes, so there the parser marks every operand. A parameter is marked like a
literal. Its test failed at first because `PREPARE` parses through a third method, which had skipped all of the parser's corrections.

For a text against a number, or an `ENUM` against anything else, even the scan was no judge, so MySQL 9.6 was asked: 80 pairs of columns,
each in 22 ways, with its answers recorded. The engine converts differently for a filter, an index, a hash and a merge. Writing MySQL's
conversion into the comparison makes them agree, and costs only the index of the converted side; hiding the comparison would have made
the join quadratic. The conversion first printed as its operand, and a correlated subquery still used the index: the planner matches by text.
Converting every text to a `DOUBLE` was a wrong guess too: beyond 2^53 it found the neighbour of a `BIGINT`. MySQL's scan finds both and its
index the right one, which we now always give.

A test of checks that happened to have a virtual column showed that no check of such a table was tested at all: the engine looks for them on
its own wrapper. A sixth of the generated tables have both, but no row broke the check, and Dolt hides it from `SHOW CREATE TABLE` too.
The table's editor now tests them.

## Groups, sets and windows

That generator cannot judge these, since they have no second spelling that avoids the suspect code, and Dolt has the same faults.
So a second one asks MySQL 9.6: 65 queries on each table, with `DISTINCT`, set operations, `GROUP BY`, `HAVING`, aggregates and windows.
The known fault was that `DISTINCT`, `UNION` and `<=>` ignore collations. Reading the engine's source before writing the generator gave
most of the others, and changed the plan from correcting its iterators to replacing them (package `gather`), as hardly one was right.

| Fault | Found by | Mended by |
|---|---|---|
| rows are told apart by a 64-bit hash of their printed form: no collation, 2 is not 2.000, NULL is `'<nil>'` | reading | keys of whole values |
| `CONCAT(name, 'x')`, `COALESCE` and a union's columns lose the collation, or take a literal's | reading | package `collate` |
| `SUM` and `AVG` of integers are floats | reading | `DECIMAL`, as in MySQL |
| `MAX(key)` of no rows gives no row; `COUNT(NULL)` counts the table | reading | our own shortcut; hiding the literal |
| `GROUP_CONCAT` drops empty texts, and all arguments but the first | reading | our own |
| a frame of `RANGE` ignores `DESC` and all but the first sort key; a frame of NULLs sums to 0 | reading | our own frames |
| a union skips its `OFFSET` before it sorts, and takes over an inner union's `LIMIT` | reading | our own; a derived table |
| calls that print alike in lower case are computed once: `SUM(g = 'a')` and `SUM(g = 'A')`, or any two frames from `UNBOUNDED PRECEDING` | reading | numbering them in the parser |
| the same for `NTILE(3)` and `NTILE(4)` | the generator | printing the argument |
| rows, as in `(a, b) = (c, d)`, ignore collations unless all types match | the generator | comparing weights |
| `COALESCE(float, 2)` is a text, and `COALESCE(decimal, 0.5)` has the literal's one digit | the generator | widening the arguments |

Making `SUM` a decimal was the one real choice. A `DOUBLE` is what Dolt's clients see, and what the engine's suite expects in
many of its queries; but it is wrong from 2^53, and prints a sum of money as a float. The change made two other faults reachable
from plain queries, which I found only by trying 40 functions on a sum: that of `COALESCE`, and `id IN (SELECT AVG(...))`, where 2 was not
2.0000. The suite's harness turns such sums back into floats.

MySQL is not always right either. Its `INTERSECT` and `EXCEPT` take a NULL for another value when the other side cannot hold one, its
`INTERSECT` and `COUNT(DISTINCT)` told equal `CHAR` values apart, and a `RANGE` on an unsigned column overflows. The generator avoids these.
After that, 600 tables gave no difference. MySQL's answers for 100 are recorded, so the test needs no server.
[SQL](../docs/reference/types.md#groups-sets-and-windows) lists what still differs.

## A write to the wrong branch

``UPDATE t JOIN `db/p`.t AS o ... SET t.a = ...`` changed branch `p`. The engine collects a join's tables in a map by their own names,
even those under an alias, in a derived table or in a view, and the last one wins; for `DELETE` the first does. No generator had two
tables of one name. Giving the target an alias in the syntax tree would need every qualifier rewritten, with SQL's scoping, and would miss
views. So the targets are looked up again when the plan runs. Checks are attached earlier than that, so if the namesake's may differ, the
statement is refused.

## Where to mend

- A type whose `Compare` is exact was ruled out by reading: filters use the same types, and the engine asserts on them.
- Analyzer rules were ruled out for most: simple SELECTs, UPDATEs and INSERTs run fixed lists of rules that skip ours.
- The executor's priority builder sees every node of every plan. Most corrections live there. For an UPDATE it swaps the
  target's schema for one with binary collations, after the filters have taken their types.

That swap had a hole. It looked one wrapper deep, and the engine wraps a table twice when it has a virtual column and is
scanned, so such an UPDATE still lost its change. No test showed it. I saw it only because a profile showed another swap not
happening, for the same reason. Both now unwrap fully.

## What Dolt taught

With the same statements, our rows and indexes came out with the same addresses as Dolt's, except in tables without a
primary key. There Dolt was at fault. It does not cut a prefix of a value that is in a blob, and it leaves entries that point
at no row; a search that meets one crashes its server. Such stores can reach us, so we scan instead of using those prefix
indexes, and pass over entries without a row. Its merge of such tables also reported violations that were none, so merges are
compared only on tables with a key.

A prefix is cut by bytes, so under `utf8mb4_0900_ai_ci` the equal texts `élève` and `eleve` keep different numbers of letters.
We search by the letters that always survive, a quarter of the length, and test each row.

## Corner cases

These add to the rules in [Tables](../docs/reference/tables.md).

Dolt 2.3.0 answers these wrongly, and RelayChain as MySQL does:

- an `UPDATE` or upsert that changes only case or accents, under a collation that ignores them;
- `IN` lists and subqueries, and hash joins, under such a collation;
- `NOT IN (subquery)`, and merge joins on several columns, where there are NULLs;
- `<>` on an indexed `DOUBLE` or `DECIMAL`, and `<` or `>` with a bound finer than the indexed column;
- a join that searches an index for a value of another type, such as 2.5 in an `INT`, or that has both `<=>` and `=`;
- a comparison of a `DECIMAL` column with a value that has more digits, such as `price < 2.549`, also in a `CHECK` or a
  generated column;
- a join or subquery that compares a text with a number or a date, or an `ENUM`, `SET` or `YEAR` with another type. The
  text or the member is converted, so an index on it is not used; comparing a `YEAR` column with a date or a time is
  refused;
- `<` and `>` between an `ENUM` or a `SET` and a text, which go by the member's name, and `GREATEST` and `LEAST` under a
  collation;
- the checks of a table with a virtual column or an index on an expression, which Dolt neither tests nor shows.
  A column that one reads cannot be renamed or dropped;
- trailing spaces, `'ß'` and combining accents under [most collations](../docs/reference/types.md#collations); `STD` and `VARIANCE` of
  integers; a `YEAR` beside a constant such as 99;
- `UNSIGNED` on a `DECIMAL`, `FLOAT` or `DOUBLE`, and the places of `DOUBLE(8,2)`, which Dolt ignores;
- a decimal inside a `JSON` value, which Dolt stores as a string;
- a joined `UPDATE` or `DELETE` beside another table or revision of the same name, which Dolt may change instead;
- `DISTINCT`, set operations, `<=>` and comparisons of rows, under a collation that ignores case;
- several [aggregates and window functions](../docs/reference/types.md#groups-sets-and-windows), such as a `SUM` beyond 2<sup>53</sup>,
  `MAX` of the key of an empty table, `GROUP_CONCAT` of empty texts, and a running total in descending order.

As in MySQL, and unlike Dolt, dropping a column leaves the rest of each index that has it, and a `CHAR` is stored
without trailing spaces.

### Comparing with MySQL again

The SQL tests replay the recorded answers of Dolt and of MySQL 9.6. They also run go-mysql-server's own suite, and
`internal/sql/enginetest/skips_test.go` lists what is left out of it, and why. To compare with MySQL again, start one
whose time zone tables are loaded. The tests replace its database `db`.

```sh
export GOFLAGS=-tags=gms_pure_go
go test ./internal/sql/...                         # the suite and the recorded answers
go test ./internal/sql/enginetest -seeds 500       # more generated tables, beside Dolt if it is on PATH
go test ./internal/sql/enginetest -run MySQL -seeds 500 -mysql 127.0.0.1:3306    # groups and windows
go test ./internal/sql/enginetest -run '^$' -bench BesideDolt -primary 127.0.0.1:3306

export RELAYCHAIN_TEST_MYSQL=127.0.0.1:3306
go test ./internal/sql/enginetest -run Scalars -seeds 100                        # functions and ALTER
go test ./internal/sql/compat -run DatesAndJSONAgainstMySQL -date-seeds 1000     # dates and JSON
go test ./internal/sql/table -run ForeignKey                                     # records the answers again
```
