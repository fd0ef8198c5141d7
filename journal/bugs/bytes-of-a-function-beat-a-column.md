# The bytes of a function beat a column's collation

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a comparison with MySQL 9.6 of four kinds of column beside 33 kinds of operand, model-run, at 97ae7149.

**How it showed.** Under `utf8mb4_0900_ai_ci`, `name = UNHEX('524544')` missed `red`. The likelier form is
`CONCAT(first, CHAR(32), last) = 'ANN LEE'`, which heeded case, and whose result reached clients as bytes.

**Cause.** [The rule](../one-rule-of-collations.md) let the column win, but only a literal's bytes were then made a text. `IF`,
`CASE` and `COALESCE` had also cast all their results to bytes before the rule was applied.

**Fix.** Such bytes are pinned like any other operand, and read in the winner's character set. Those that are no text there get
MySQL's error 3854. A table's definition goes by the bytes, so a new one that compares `CONCAT(name, CHAR(32))` under a lenient
collation is refused.

**Left.** For bytes that are no text, MySQL finds no row in an index and gives the error in a scan. We give the error, or keep a
literal's bytes. Set operations and definitions were [mended later](texts-beside-other-kinds-differ.md).

**Test.** `TestAFunctionsBytesAreReadAsTheTextBesideThem` in `internal/sql/compat`.
