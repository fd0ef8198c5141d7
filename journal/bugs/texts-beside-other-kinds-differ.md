# Texts beside dates, times and bytes were compared otherwise than in MySQL

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** the comparisons with MySQL 9.6 that followed [the one rule of collations](../one-rule-of-collations.md), model-run.

| How it showed | Cause | Fix |
|---|---|---|
| `s IN (day, '2024-01-03')` missed `'2024-1-3'`, and `BETWEEN` and `CASE` differed too | We took a list pair by pair. MySQL chooses one kind for all of it | `comparison/textamongmoments.go` makes that choice before a list is taken apart |
| `tm <> ''` found no row | A text that is no time was cast to NULL | `comparison/notatime.go` compares the two as texts |
| `SELECT ci UNION SELECT CHAR(65)` was of bytes, and heeded case | The rule chose the text's collation, but the common type did not ask it | Bytes that have yielded are read as a text, also in `VALUES` and beside a `COLLATE` |
| `b'1011000'` was 88 in a `UNION` | Only a plain `SELECT` showed it as bytes | The queries of a set operation do too |
| A formula `ci = UNHEX(...)` was stored as `BINARY(ci) = ...` | The planner rewrote it before the check of new definitions saw it | It is refused while it is built, with what to write |

Refusing mixed lists would have been shorter, but `? BETWEEN starts AND COALESCE(ends, '9999-12-31')` is one. A table's definition
keeps the old conversions, since its values are stored, and a new one that needs the new ones is refused.

**Not ours.** Some differences were MySQL's own. Each pair below is of its answers, and the reference says which we give.

| One answer | The other |
|---|---|
| `SELECT 'a' INTERSECT SELECT NULL` gives `a` | with the queries swapped, no row |
| `FIND_IN_SET('é', 'e')` is 0 | `FIND_IN_SET('é', 'e,x')` is 1 |
| `FIND_IN_SET(@v, l1)` is 0, where both hold `'é'` and the column is `latin1` | `@v = l1` is 1 |
| `s = day` is 0 for `'2024-01-02 10:00'` under `WHERE id = 9` | 1 for that row under `WHERE id >= 9` |
| `(s, 1) IN ((day, 1))` is 0 for that row | `(s, 1) = (day, 1)` is 1 |
| `s = UNHEX('ff')` finds no row | error 3854 with `IGNORE INDEX` |

**A wrong guess.** The generated `INTERSECT`s mixed collations, so those were blamed. What they shared was a first query that cannot
be NULL and a second that was. MySQL returned a text that the second query did not have, and nothing once that left out its NULLs.

**Tests.** `mixedkinds_test.go` in `internal/sql/compat`. `TestKindsAreComparedAsInMySQL` had taken MySQL's answer to `>=` and `<=`
for its answer to `BETWEEN`. That is now recorded by itself, and differs for a `DATE` beside a text with a time of day.
