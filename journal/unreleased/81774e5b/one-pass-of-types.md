# One pass of types

## The problem

After [the rule of collations](../../one-rule-of-collations.md) and [the table of comparisons](one-table-of-comparisons.md), a type was
still settled in many places. The places of floats had two walks over each plan, and three more for recursions, upserts and the
result. The NULLs of outer joins, whole conditions and user variables had one each. Operands were converted when their node was about
to run, the clock got its digits among the comparisons, and a recursion's own columns got their types while subqueries were planned.
Each knew some kinds of node, and saw the types of its own moment.

## Options

| Option | Why, or why not |
|---|---|
| Keep the walks, and share their traversal | They would still disagree about order, which is where the faults below came from. Not built |
| Give each type while the plan is built, as the results of functions get theirs | The builder has no hook for a reference, a join or a set operation. Not built |
| Everything in the pass, the names of members too | Built, and taken out before it was committed. The engine describes a view as it was built, so `SHOW COLUMNS` and `information_schema` showed an `ENUM` for `LAG(e)`, where MySQL has a text |
| **A function's own result type when it is built, and the rest in the pass** | Chosen |

## What was built

| Was | Is |
|---|---|
| A walk for the NULLs of outer joins | A set of column ids in the pass, which a reference asks |
| Five walks for places, which asked each expression anew from the top | A field of `facts`, set from the operands. `comparison.ToPlaces` is given it |
| A walk for whole conditions, one for variables, and hooks for operands and JSON aggregates | One function from a parent and a position to a conversion (`conversions.go`) |
| The clock's digits, and dates as texts, in the walk for comparisons | Steps of the pass |
| A recursion's references, typed by the planner of subqueries | Its columns are settled before its later queries are derived |

Package `typing` is gone, and `sql/compat` has about 350 lines fewer. Three things stay outside the pass. Aggregates, choices, `LAG`
and members get their result types when they are built, for the reason above. `b'1'` and `0x41` are told from other values only by their
syntax. And `JSON_TYPE` of a date is refused only when it runs, so that a view which has it can still be shown.

A table's definitions take the places and the conversions from the same functions (`definitions.go`), and nothing else.

## How it was checked

Throwaway scripts recorded rows, column types, errors, warnings and plans from fba1b24c, from the new program, and where they could from
MySQL 9.6: 52,800 statements of comparisons, 137,700 about places, NULLs, conditions, members, variables and definitions, 8,000
recursions, and 1,000 procedures that Dolt had stored. No check, default or formula gave another value.

The aim was that no answer changes. About 300 of the 137,700 did, since [the walks had been wrong](../../bugs/types-differ-by-statement.md)
where they disagreed. Keeping that would have taken a special case for each. Four in five are MySQL's answers now. Most others are what
a plain `SELECT` always gave for that expression, and so show its rare differences from MySQL:

- `TIME(price) = price` can be false, now also if a grouped subquery gives `price`.
- Two later queries of a recursion can be an illegal mix of collations, if the first gives a document's text.

Three more had been right in fba1b24c in some statements, and were then mended in all:

- `CONCAT(IF(c, 3.3, price))` had the places of `price`. Each result of an `IF` or a `CASE` now has its own, except in `GROUP_CONCAT`.
- A recursion kept a `FLOAT(10,6)` as a rounded `DOUBLE`. It stays a `FLOAT`, so 59.97 becomes 59.970001, as in MySQL.
- A `TIME` beside `COALESCE('A', price)` was compared as a time. It is a text beside any text that depends on a column.

A planned point read makes 531 allocations for 566, an `UPDATE` 694 for 707, an upsert 1,588 for 1,643, and a left join 1,919 for 1,990.
Times on a busy machine differed by 15% either way, as much as those of fast lookups, which do not pass any of this.

## Wrong guesses

- **That a second run is harmless once it is idempotent.** The engine runs the pass again on derived tables and the sides of unions. By
  then `price IN (a, b)` has become two equalities, which it rounded. A flag of the statement now keeps places to the first run.
- **That the first run saw everything.** With that flag, recursions lost their places. Their references have other ids than their table's
  columns, and had only ever been derived by the second run. One seed of 46,000 statements missed it, and the next had one.
- **That the walks could be merged without looking at collations.** A spelt float had ranked with a column of the default collation.
  Once the pass reached more statements, so did that fault.
