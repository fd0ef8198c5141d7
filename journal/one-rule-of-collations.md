# One rule of collations

## The problem

A text's collation was derived in many places: by the engine's types, by its coercibilities, by three corrections of ours at
different stages, and by single cases in `LIKE`, `IN`, subqueries, index ranges and the folding of constants. Each fix moved the
fault: one made [a document's text lose its case](bugs/nested-json-text-loses-its-case.md).

A script compared 27 kinds of operand in pairs, by 11 operators and under two connections. 1,310 of 14,707 comparisons were wrong,
and 748 that MySQL refuses got a guess. With the collation of MySQL's six-line rule written into each statement, all were right.
So the operators were sound, and only the derivation was at fault.

## Options

| Option | Why not |
|---|---|
| Mend the five operands that were wrong, where each is handled | That is how the special cases came about. The next operand or operator would be wrong again |
| Give every expression the right coercibility, and let each operator choose | The engine skips the choice when two types are equal, folds constants into literals that forget their rank, and ranks every reference with a column. `IN`, `BETWEEN` and `CASE` are split into pairs, which then choose differently |
| Write `COLLATE` into the syntax | Names are not resolved there, and a column with a `COLLATE` has no index |
| **Derive once from the leaves, and pin the result on the operands** | Chosen. Nothing later has a choice left |

The first three were ruled out by reasoning, and not built.

## What was built

Package `compat/derive` walks a plan once. It knows of each expression its type, collation and coercibility, and keeps those of
computed columns by their ids. An operand that has the winning collation stays bare, a literal gets another type, and anything
else a wrapper. It is meant to grow into the pass that gives every expression its type.

It replaced three corrections of 535 lines, and the cases in index ranges, in the folding of `COLLATE`, in subqueries and in set
operations. It is larger than they were, about 1,450 lines where 600 had been guessed. The rule is 40 of them; the rest says what
each operator and kind of table does with it.

A table's checks, defaults and formulas keep the old derivation (`tabledef/storedcollations.go`), since their values and keys are
stored. Of 2,973 generated formulas, the old and the new program stored the same for all but four, which were the mend of
`FIND_IN_SET` below. A new definition for which the two derivations differ is refused.

## Results

| Compared with MySQL 9.6 | db34dfc | With the pass |
|---|--:|--:|
| Pairs of operands: wrong | 1,310 of 14,707 | 0 |
| Generated statements: another answer | 1,422 of 20,000 | 46 of 57,000 |
| ... answered, where MySQL refuses | 991 of 20,000 | 88 of 57,000 |
| ... refused, where MySQL answers | 93 of 20,000 | 0 of 57,000 |

The generator mixes ten kinds of column, literals, variables and documents through 30 functions, all operators, subqueries,
derived tables, views made under other collations, set operations, windows and writes. It was written anew, so its rate is not
that of the earlier one, which had 4,100 differences in 57,000. The mix of two `_bin` collations is not counted. The last column is of fresh seeds.
One of its 46 was a fault of ours, a view that should have recorded its collation, and was mended. What is left:

- MySQL contradicts itself. `FIND_IN_SET('é', 'e')` is 0 and `FIND_IN_SET('é', 'e,x')` is 1, since it first compares the lengths in
  bytes. `'a' EXCEPT` some texts and a NULL can be empty. `COUNT(DISTINCT (subquery))` counts a NULL. A `DELETE` or an
  `UPDATE` that searches an `ENUM` or a `latin1` column under another collation can miss rows that its `SELECT` shows. None of this
  was copied.
- A `UNION` of a text column and [a function's bytes](bugs/bytes-of-a-function-beat-a-column.md) was of bytes here, and a text in MySQL.
  It was [mended later](bugs/texts-beside-other-kinds-differ.md).
- Two literals' collations that tie are an error in MySQL. Here the one that is not the connection's wins. Otherwise a view that
  was made by one driver would fail beside the literals of another, and so would every older view after the upgrade.
- MySQL ranks an aggregate of literals in a derived table now with a column and now with a literal, by its plan. Here it is always
  a column's, so a few such statements are refused or sorted otherwise.

Times on a busy machine were too rough to show the cost: runs of one program differed by a third. In a profile of six small
statements (four writes, two planned reads) the pass took 2.6% of the CPU. They make 2 to 6% more allocations than at db34dfc, all
other changes included, and an `IN` of 1,000 texts whose collation is not the column's 27% more. So the pass got no shortcuts. Fast lookups do not pass it: they compare a column with a literal, or with a column of the same collation.

## Wrong guesses

- **That a wrapper which prints as its value hides nothing.** The planner finds an index on an expression by the shape of the tree.
  A label on every text took all indexes on a document's members out of use, which a table of 32 indexes by 8 conditions, run on
  the old and the new program, showed. Labels now go only where a parent cares.
- **That a document's text could simply have `utf8mb4_bin`.** That collation ignores trailing spaces, and an index on the member does
  not. Giving it the default collation would have kept the index and a wrong answer. Instead an equality is joined by the range of
  keys that holds its matches (`typing/expressionindexes.go`). The same serves an index on `MD5`. At first only equalities got a range, so
  `<`, `BETWEEN` and `LIKE 'a%'` read the whole table for any client whose collation was not the default. They have one too now.
- **That the pass runs once.** The engine runs it again on each derived table, when subqueries have become calls that no longer tell
  their coercibility. Pinned operands survive that, but a union chose anew, and differently. One that has been cast now keeps its
  collations. An operand is also pinned where the engine's guess happens to be the winner, since the second run took it for a loser.
- **That definitions were untouched if their own code was.** They also pass the hook for expressions that are about to run, from
  which the old derivation had been taken out. It is back there, for definitions alone.
- **That MySQL's manual has the whole rule.** In 9.6 a text of two equally strong collations has coercibility 7, not 1, and so yields
  to a literal. `FIELD`, and `IN` with several rows, go by their first operand alone. `NULLIF` compares by the rule, but its result
  has the first operand's collation. `FIND_IN_SET` heeds trailing spaces under any collation, as Dolt's does.
- **That a procedure's variable should rank with a column,** as in MySQL. It was built and taken out: procedures come from Dolt, whose
  databases are `_bin` whatever their tables are, so their searches would have begun to heed case.
- **That a comparison of rows was enough.** The generator did not compare the names of columns, and a label around an alias took
  its name from a subquery or a system variable. The older generator of everyday statements showed it at once.

## Corner cases

These add to the rules in [Types and functions](../docs/reference/types.md).

`SHOW` and `information_schema` report each column's true collation.

Texts that are compared, put together or united go by MySQL's rule. Each has a collation and a coercibility, which
`COLLATION()` and `COERCIBILITY()` show, and keeps both through subqueries, derived tables and views.

| Coercibility | Text | Its collation |
|--:|---|---|
| 0 | one with `COLLATE` | the named one |
| 2 | a column, a user variable | its own. A variable keeps that of the value that it was given |
| 2 | `CAST(... AS CHAR)`, a column of `JSON_TABLE` | the connection's, or the default of a character set that it names |
| 3 | `DATABASE()`, `USER()`, a system variable | `utf8mb3_general_ci` |
| 4 | a literal, a parameter, a text made of a number or a date | the connection's, as [named at login](../docs/reference/sql.md#character-sets) or by `SET NAMES` |
| 4 | `doc->>'$.member'` | `utf8mb4_bin` |
| 4 | the bytes of `CHAR(10)`, `UNHEX` and the like | `binary`. Beside a column they are read as its text, or get error 3854 |

The lower number wins, then Unicode, then `_bin`. Any other mix gets error 1267, 1270 or 1271; write `COLLATE`. So a
`utf8mb4_0900_ai_ci` column cannot be compared with a variable that was set under `utf8mb4_general_ci`, which Go's driver
names by default. An index serves only the collation of its column. Two mixes that MySQL refuses are allowed:

- Of `utf8mb4_0900_bin` and `utf8mb4_bin`, the first wins.
- Of two texts with coercibility 4, the one that does not have the connection's collation wins.

**A view's literals** have the collation of the connection that made it, and a `CAST(... AS CHAR)` there has the default of
its character set. A view that Dolt or an earlier release made has its database's collation. `SHOW CREATE VIEW` gives it.
If the literals decide something, the same view conflicts in a merge when two branches made it under different collations.

**A check, a default or a formula** is computed as in Dolt. Error 1235 refuses a new one that a query would compute
otherwise, and says what to write: `UPPER` or `LOWER` under a `_turkish_ci` collation, and some comparisons that mix
collations, texts with bytes, dates or times, or an `ENUM` with a fraction.
A table that has one already stays writable, and goes on storing what its writer computed, which may differ from a query. Its dump needs that change. An older one that is Turkish, or rounds or spells a float,
is shown with the `COLLATE` or the cast that keeps its values.
A few are stored in another spelling, which has a query's value: an `INTERVAL` of a double is rounded, a float as a `YEAR` is cut,
and `LEAST` of a date and a text, or a float in a text, may get a cast.
A new comparison of `doc->>'$.member'` is stored with `COLLATE utf8mb4_bin`, so that it ignores trailing spaces as a query
does. One that Dolt or an earlier release stored without the clause heeds them, until you define it again.
