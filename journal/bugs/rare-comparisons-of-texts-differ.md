# A few rare comparisons of texts go by another rule than MySQL's

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** a model-run comparison with MySQL, during [a fix](listed-texts-override-column-collation.md).

**How it showed.** With a binary connection and `name` = `'Red'` under `utf8mb4_0900_ai_ci`, `name = CAST('red' AS CHAR)`,
`FIELD('RED', name)` and a join with a `JSON_TABLE` of `"red"` match here and not in MySQL. So does `CASE name WHEN 'RED' ... WHEN
a_binary_column`, and a `CASE` or `NULLIF` of a `latin1` or `ENUM` column may. A `TIME` of 09:05:00 equals a column that holds
`'9:05'`.

**Cause.** A cast ranks with a literal here, and with a column there. A `CASE` picks a collation for each pair, and not one for
all. `LOCATE` goes character by character.

**Fix.** None, and none was built. The same code computes checks, generated columns and the keys of indexes, whose stored values
must not change, as [the Turkish cases](turkish-capital-of-i.md) showed. With MySQL's own default for the connection, the first
three match there too. A `TIME` that Dolt created has six places, so as a text it would no longer equal `'09:05:00'`.

**Test.** `TestRareComparisonsOfTextsGoByMySQLsRules` in `internal/sql/compat`, expected failures.

**Cost.** None.

**Known issue.** A case-insensitive column decides a comparison with `CAST(... AS CHAR)`, a `JSON_TABLE` column, a derived table's
`MAX` of a text from no column, the first argument of `FIELD`, or one `WHEN` among several, where MySQL may go by a binary
collation of the connection or of another operand. A few texts that are computed from literals alone, as by `COALESCE` or a nested
subquery, heed case where MySQL does not. `LOCATE` finds the `'c'` in a Czech `'ch'`. A `TIME` and a text column are compared as
times, and in MySQL as texts. Write `COLLATE` or `CAST`.
