# One type for two numbers

**Problem.** Six bugs had one root: each correction of a comparison took apart only the forms that its author had thought of. `=` was right for a signed and an unsigned
`BIGINT`, and `CASE`, `IN`, `NULLIF`, `BETWEEN` and rows were not.

**How it was measured.** A throwaway script compared 20 kinds of column with each other and with 30 constants, in 20 forms and as conditions with and without an index. That
is 34,800 statements, sent to MySQL 9.6 too. A form counted only where MySQL's agrees with its own `=` or `>`.

| | Differ | Pairs with error 1815 or 1366 |
|---|--:|--:|
| Before | 1,434 | 15 |
| With the rule, row subqueries by their values, and exact bounds | 309 | 0 |

Smaller mends followed, for a `BIT` beside a double, a `YEAR` beside a date, and `CASE` of a number and a date.

## Options

| Option | Verdict |
|---|---|
| Spell out every form as plain comparisons before planning | Not built. The engine finds ranges in lists and rows, and MySQL itself treats dates, years and collations otherwise by form |
| [One table of all rules](unreleased/81774e5b/one-table-of-comparisons.md) | It was built once, changed no answer, and was no shorter |
| **One function of two operands, and one walk over the forms, just before a plan runs** | Chosen: `typing/numberpairs.go` and `inEveryForm`. A form is spelt out only if a pair changes, so most plans stay as they were. It replaced the rule for members in `CASE` and `NULLIF` |

Constants beside a column are made exact earlier, since an index is searched for them.

## Checks and formulas

The first draft left them alone, and even kept the engine's misreading of `'12E'` for them, because [stored keys go by the old meaning](bugs/older-formula-differs-from-query.md).
But only a virtual column's keys do, and those already have an expression of their own. So checks, defaults and formulas now compare as a query does, and that special case went.

## What still differs

- A `TIME` beside a text that is no time, in rows and subqueries, or beside bytes or an `ENUM`.
- An integer of 64 bits beside a column of texts is compared exactly, which the manual says.
- A `DECIMAL` beside a constant double is compared as a decimal, so that its index serves. That shows only beyond 15 digits.
