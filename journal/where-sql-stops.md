# Where SQL stops

SQL had grown to 44% of a replicator. From here on, what is accepted must be right, a rare construct may be refused, and nothing is
admitted until a real client needs it. This note has the choices that this rule did not settle by itself.

## Keys that Dolt computes

An index on a virtual column or an expression stores what a function gave. We have corrected most of the engine's functions, and Dolt
has not, so the two can compute different keys for one row. A search of an index that Dolt wrote then loses rows here, and a delete leaves
its key behind. The same happens in a clone of what we wrote.

Computing the keys with Dolt's functions would keep the index whole, but a search would still ask it for our value. Refusing all such
indexes would have been simplest, but an index on `LOWER(email)` or on a member of a document is common. So there are two rules.

- A write computes each key both ways, and is refused if they differ. That needs no list of functions, and so cannot go out of date.
- A search uses the index only for a short list of expressions on which the two always agree. Dolt may have written any row, so the
  first rule cannot vouch for these.

We pushed 318 awkward rows under 13 expressions from Dolt 2.3.0. Only `RPAD`, and the number 1e21 in a document, gave other keys.

## TIME without a fraction

Dolt has one type of time, with microseconds. A plain `TIME` is now stored in the same encoding under the type name `time`, which Dolt
reads as its `TIME(6)`, and we round what is written to it. Columns that exist are named `time(6)`, and keep their fractions.
`TIME(1)` to `TIME(5)` stay refused.

## A stored document is its text

`JSON_TYPE` of a stored date or decimal differs from MySQL's, because Dolt's format stores a document as JSON text. Nothing in the stored
value says that `"2024-03-01"` was a date. We could refuse the write, but `JSON_OBJECT('day', d)` is common and loses no digit. So this
is the third thing that is Dolt's by its format. What is stored is the text, and `TestAStoredDocumentIsItsText` shows that the printed
value, its type and its comparisons are then what MySQL gives for that text.

## Characters and bytes

The engine holds all text in UTF-8, but measures a `latin1` text by its bytes, so `'éèàç'` did not fit a `VARCHAR(4)`. Its table of
character sets is private. A wider type underneath would have shown in every catalogue. So such a column has a thin type of our own, which
counts characters when the engine's count fails. The risk was the engine's code that looks for its own concrete type, so the test has
groups, joins, unions and `ALTER`s under a collation that ignores case, and MySQL 9.6 agrees with all of it. Dolt has the engine's count,
so Dolt 2.3.0 reads such a value and updates its row, but gives error 1406 for a `GROUP BY` on it.

The test found a worse fault beside it. Under `IGNORE` the engine cut a long text of any character set after as many *bytes* as the
column has characters, so `'ñøüßé'` became `'ñø'` in a `VARCHAR(4)`. We now cut it first.

## Why the code did not shrink by a fifth

The aim was to take about 10,000 lines out of `internal/sql`. Joining what was there twice gave less than a hundred, and the mended answers
added about 700.

The largest hope was that many of the replaced functions need no replacement. We ran 176 of them beside the engine's own on 600
random calls each, with 17 awkward arguments. All but 41 differed. Most of those 41 are one line in a table, whose shared reader of
dates or documents the others need anyway. Refusing the rare ones, such as `SOUNDEX`, would save about 150 lines, and would stop the
writes to any table whose generated columns use them. The rest of the code implements what the manual promises, so a fifth can go
only with features: spatial relations (3,000 lines), the fast path (2,300), or subqueries (2,200).

A second reader looked again, for the 2,000 lines by which the folder had grown since `5677a85`, and did not find them either.

| Where | What was there |
|---|---|
| Dead code | `deadcode` reports nothing, even without the tests |
| Code that no test of SQL reaches | The change feed and most of `vcs/forward.go`, which are in use. Elsewhere it is single functions, mostly those that the engine's interfaces demand |
| Twins | Among the first 200 pairs of similar text, those in SQL are imports, tests and switches of a few lines |
| The boilerplate of expressions | There are only 31 methods `WithChildren`. Four types that change a value on its way to a column became one, which saved little |
| Special cases that gain under 10% | The journal's figures show none of more than a few dozen lines. The operators gain about three to twenty times |

Imports and package clauses take 4,400 lines, so joining small files would lower the count, and make nothing simpler. It was not done.
Keeping lines within 120 columns added about 400.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

The dialect is that of [go-mysql-server](https://github.com/dolthub/go-mysql-server). These get error 1235:

| Refused | Write instead |
|---|---|
| `@n := ...` inside an expression | `SET`, `SELECT ... INTO`, or a window function such as `ROW_NUMBER()` |
| `ROW(a, b)` in an expression | `(a, b)` |
| `IS [NOT] UNKNOWN` | `IS [NOT] NULL` |
| `SOUNDS LIKE` | `SOUNDEX(a) = SOUNDEX(b)` |
| A condition as an operand of a comparison, as in `a IS NULL = b`. After a longer condition the error is 1064 | `(a IS NULL) = b` |
| A locking clause after `LIMIT 1 INTO @a` | `INTO` last, or before `FROM` |
| `RESPECT NULLS`, `SQL_BUFFER_RESULT` before a column, the prefix `SQL_TSI_` | the statement without it |
| ODBC's escapes, such as `{d '2024-01-31'}` | plain SQL |
| `EXPLAIN FORMAT=JSON` | `EXPLAIN PLAN` |
| `OPTIMIZE`, `REPAIR`, `CHECK` and `CHECKSUM TABLE`, stored functions, `XA`, `HANDLER`, `SHOW ENGINE`, `SHOW OPEN TABLES` | |

Rarer forms get error 1064, such as `a JOIN b JOIN c ON ... ON ...` without parentheses, `DELETE FROM t.* USING`,
`SERIAL DEFAULT VALUE`, `ASCII` or `UNICODE` for a character set, and two `CHECK`s on one column.

Index hints, and the `ALGORITHM` and `LOCK` of a change, are accepted and have no effect. A result without an alias is named
by its text, in which a few spellings are restated: `MAX(año)` is called ``MAX(`año`)``.

A subquery with the alias `o`
cannot refer to an outer `O` (error 1235).

- Triggers, stored procedures and functions, events and temporary tables cannot be created. Of those that came from Dolt, only
  [procedures that read](../docs/reference/history.md#stored-procedures) are run. `SHOW`, `information_schema` and a dump have them. A
  trigger can be dropped.
- A table whose definition cannot be read has no columns in `information_schema`. It can be dropped.
