# One table of comparisons

## The problem

How two operands compare was decided by 13 corrections, spread over `passes.go`, and by parts of two more. Each had its own
switch over the engine's `=`, `<`, `BETWEEN`, `IN` and `CASE`, and seven had their own walk over the plan. Stored checks and
formulas had a second list of them, and `NULLIF` a third. To learn what happens to `day IN (1, '2')`, one had to read them all.

## Options

| Option | Why, or why not |
|---|---|
| One function from two types to the type in which they compare | MySQL has none. A constant beside a `YEAR` column is a year, but not in a list that has a number. A text beside a date is a date in `BETWEEN`, and a text in `CASE`. The form and the constants count too |
| Convert once, inside the [pass for collations](../../one-rule-of-collations.md) | Some conversions must come before an index is chosen, and others would hide the column from it. Stored formulas must also keep a smaller set |
| Apply all rules to an expression before its parent | A rule makes new comparisons of a list, which the later rules must see. And the rule for dates changes types that earlier rules would then read |
| **One table of rules by forms, and a list of rules for each stage** | Chosen. It can be shown to change no answer |

The first three were ruled out by reasoning, and not built.

## What was built

`compat/comparison/rules.go` has every rule, and the lists: before indexes, before running, in a table's definitions, and in
`NULLIF`. A rule names a step for each form. Most steps are made of a function of two operands, which knows nothing of rows, lists
or the engine's operators. `forms.go` takes those apart. The 13 corrections became four, and the seven walks two.

Two things stay outside the table. `0x41` is settled while the plan is built (`hexnumbers.go`), since only the syntax tells it from
other bytes. And `derive` chooses the collation, and with it whether a `TIME` beside a column's text is a text.

`derive` also took in the types of set operations, recursions and `VALUES`, which it had reached through an interface.

## How it was checked

A throwaway script made 20,000 comparisons of 22 kinds of column and 39 constants, in every form. It put them in results, indexed
filters, joins, subqueries, writes, prepared statements, and 4,361 checks, defaults and formulas. It recorded the rows, the types of
columns, errors, the count of warnings and the plan, from the old program and from the new.

| Of 170,694 statements | Differ |
|---|--:|
| 131,025 answers | 0 |
| 39,669 plans | 6 |

All six are like `'a' BETWEEN year AND doc->>'$.a'`, which now searches an index on that member: the ranges of such indexes are added
after all conversions, and no longer between two. One error can have another text. If a row compares a `YEAR` with a date twice, the
message names the last pair, not the first.

Rough CPU times from a busy machine, with both programs asked in turn: a filter, a join and an `UPDATE` took about 1% less, and an
`IN` of 1,000 numbers 1 to 4% more. The code is no shorter: what the switches lost, the table and `forms.go` took.

## Wrong guesses

- **That the test for a `DECIMAL` beside a float could come first.** An `ENUM` or a `YEAR` has only just become that float. No test
  noticed, but 14 of the first 22,000 recorded statements differed. Comparing plans shows much more than comparing answers.
- **That reading a comparison's operands costs nothing.** It was done for each literal of a list too, and took 1.6% of such a
  statement. Now the form is asked first.
- **That `fitNumber` could ask later whether an operand is constant.** That changed answers, and so showed an old fault: `CASE` and
  `NULLIF` round a column's 2.1 to match the second member of an `ENUM` or a `SET`. The change was taken back, since stored formulas
  pass that rule too. A cure needs a rule for queries alone.

## What came next

[One pass of types](one-pass-of-types.md) took in the places of floats and the NULLs of outer joins. `rules.go` now also has the two
decisions that had stayed outside it.
