# A few texts of floats and parameters, and a few comparisons, differ from MySQL

- **Grade:** 2
- **State:** fixed; the rest is a documented difference

**Found by** model-run comparisons of [two](rare-texts-lack-digits.md) [fixes](rare-operands-beside-bytes-differ.md) with MySQL 9.6. It is what they left.

Three cases chose other rows. Each was listed as one spelling, and the plan was to refuse just that. Asking MySQL about its neighbours first showed that two were whole kinds.

| How it showed | What else was wrong | Cause | Fix |
|---|---|---|---|
| Bytes `LIKE _latin1 x'E9'` went by that letter's UTF-8 | So did `=` through an index, and `STRCMP`, `FIELD`, `FIND_IN_SET`, `LOCATE` and `INSTR`, with columns too | The engine holds every text in UTF-8, and each operation had to remember to recode | Package `derive` casts such a text to its bytes, once, for every comparison. A definition passes no such pass, so a new one is refused |
| A `DATE` parameter was `IN` a subquery's text of its day with another time | So was any `DATE`, with `NOT IN`, `ANY`, `ALL` and `= (SELECT ...)` | MySQL cuts a text to the day only between two columns in a plain condition. We did so beside subqueries too | A scalar subquery keeps the time. `IN`, `ANY` and `ALL` get error 1235 once they meet a text with a time of day (`planning/subquerydays.go`) |
| A formula compared a document as such in a `BETWEEN` with a `BIGINT`, where a query reads `"15"` as a number | | The spelling that Dolt computes alike, `+ 0`, would round a `BIGINT` | A new one gets error 1235 |

**Why the dates are refused, and not answered.** MySQL has two answers. `WHERE d IN (SELECT s ...)` becomes a join, and is true by the day. With `OR id = 9` after it, it is false.
The plain shape keeps its answer. For the others, the optimizer's choice would have to be guessed.

**Wrong guess.** "Any operand that has a subquery keeps the time" broke `d = IFNULL(s, (SELECT ...))`, which MySQL cuts. Only a bare subquery, or a constant made of one, keeps it.

**A second comparison,** independent and model-run, had about 1,500 statements. It found three neighbours, which the same tests now cover:

- `TRIM` and `SUBSTRING_INDEX` sought bytes in the UTF-8 of a text. They now read them in its character set, as `REPLACE` does.
- So did new formulas with those three, with an `ENUM` in `LIKE`, or with literal bytes as a column's pattern. They get error 1235.
- `WHERE id = 1 AND d IN (SELECT s ...)` cut the time, and MySQL does not: a key's row is a constant to it. Any `=` of a constant in or beside the `IN` now
  counts as that, so some queries that had MySQL's answer are refused too.

It left four, which were then closed:

| Case | MySQL | Here |
|---|---|---|
| A plain join of a `DATE` with a text of such a constant row | no row by `q.id = 1`, and one by `q.id + 0 = 1` | the row under every plan, as the manual says |
| `j->>'$.n' BETWEEN` a `BIGINT` beyond 2^53 | rounds both to doubles, as for any text | exact, as the manual says |
| `COALESCE` or `IFNULL` of documents in a `BETWEEN` of numbers | reads the document's text, so `"15"` is 0. `IF` and `CASE` give 15 | as MySQL. A new formula gets error 1235. In arithmetic and casts it stays 15, which the manual lists |
| An odd number of bytes beside UTF-16 | error 3854, but fills up a constant, except in `TRIM`, `SUBSTRING_INDEX` and a row's `IN` | as MySQL |

**What else stays** is one value with fewer digits: a `FLOAT` in `GROUP_CONCAT` of a subquery or in a `UNION` with a text, and `.000000` after a parameter's time.
[The manual](../../docs/reference/types.md#values-that-are-spelled-differently) lists those.

**Test.** Those of `internal/sql/compat/rarecomparisons_test.go`. Two pin the documented differences. The others failed before, and their answers are MySQL 9.6's. `TestKindsAreComparedAsInMySQL` had asked MySQL in only one of several
ways, and so demanded the wrong answer in four cases. It now demands the refusal there.

**Cost.** A dump of an older table with one of the refused formulas loads only after the cast that the error names. `CREATE TABLE ... LIKE` it is refused too. The table itself opens, and can be altered and merged.
