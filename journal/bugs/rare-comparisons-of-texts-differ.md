# A few rare comparisons of texts go by another rule than MySQL's

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison with MySQL, during [a fix](listed-texts-override-column-collation.md).

**How it showed.** With a binary connection and `name` = `'Red'` under `utf8mb4_0900_ai_ci`, `name = CAST('red' AS CHAR)`,
`FIELD('RED', name)` and a join with a `JSON_TABLE` of `"red"` match here and not in MySQL. So does `CASE name WHEN 'RED' ... WHEN
a_binary_column`, and a `CASE` or `NULLIF` of a `latin1` or `ENUM` column may. A `TIME` of 09:05:00 equals a column that holds
`'9:05'`.

**Cause.** A cast ranks with a literal here, and with a column there. A `CASE` picks a collation for each pair, and not one for
all. `LOCATE` goes character by character.

**Fix.** None at first: the same code computed checks, generated columns and the keys of indexes, whose stored values must not
change. Now [one pass](../one-rule-of-collations.md) derives every text of a query, and definitions keep the old way. A `TIME`
beside a column's text is compared as a text. `LOCATE` is with [compound letters](q12-sharp-s-is-not-ss.md).

**Test.** `TestRareComparisonsOfTextsGoByMySQLsRules` and `derivation_test.go` in `internal/sql/compat`.

**Cost.** Mixes that MySQL refuses, and that got a guess, now get its error. A `TIME` that Dolt created has six places, so it no longer
equals a column that holds `'09:05:00'`; `CAST` the text to `TIME`.
