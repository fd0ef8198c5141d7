# The house number `'12E'` is zero beside a number

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19, on OpenStreetMap's values.

**How it showed.** `nr = 12` missed the row, `nr = 0` found it, and `nr > 11.5` gave error 1815. `'NaN'`, `'0x1F'` and `'1_000'` were greater than 2.5.

**Cause.** The engine keeps an `E` without digits, and then fails to parse it. Beside a decimal it uses a parser that knows more spellings than MySQL.

**Fix.** [One rule](../one-type-for-two-numbers.md) reads every compared text as arithmetic does. A constant text is read before an index is searched for it.

**Test.** `TestEveryFormComparesAsMySQLsPlainComparison` in `internal/sql/compat`.

**Cost.** A row whose indexed virtual column seeks such a text in a list of numbers is refused, as is any row for which Dolt would compute another key.
