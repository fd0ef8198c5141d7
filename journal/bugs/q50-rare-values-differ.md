# Rare expressions have other values than in MySQL, with no error

- **Root:** 6
- **Grade:** 2
- **State:** a documented difference

**Found by** generated SQL against MySQL, before 9cc68fa.

**How it showed.** `IF(1, b'1000001', 3)` gave 65, not `A`. `1/3*3` is 1.0000, and 0.9999 in MySQL 9.6. `EXTRACT(WEEK
FROM 0)` is NULL, not 613566757.

**Cause.** The engine reads a bit literal as a number wherever it stands.

The others are mistakes of MySQL 9.6. The week is an overflow. It rounds a quotient before it computes further, against
its own manual, whose section "Arithmetic Operators" gives 0.60288653 for `(14620 / 9432456) / (24250 / 9432456)`. We
give that, and 9.6 gives 0.57692308. It also shows `IF(1, a_bit_column, 3)` as a byte, and `IFNULL` of the same two as a
number.

**Fix.** A bit literal is bytes where it is a result of the statement's `SELECT` or an argument of a common function of
texts, also through `IF`, `CASE` and their like (`bitliterals.go`). The mistakes are not copied.

Rounding as 9.6 does was built, and taken out. The rule is simple: each quotient is rounded at once, to four more places than its
dividend, so that even `1/3 + 0e0` is 0.3333. MySQL 9.3 and 9.5 do the same. MySQL 8.4.2 and Dolt 2.3.0 give our 1.0000 for `1/3*3`. With
the change, a directory that 9cc68fa had written behaved so:

| Stored | With 9.6's rounding |
|---|---|
| A virtual column `a / b * 100` | 33.3333 read as 33.3300, and 0.0033 as 0 |
| An index on it | The row could not be deleted, nor a new one with such a quotient inserted, since Dolt computes another key |
| A stored column `a / b * 100` | Two rows with the same `a` and `b` had 33.3333 and 33.3300 |
| `CHECK (ROUND(total / 3 * 1000, 2) = part)` | A row that had passed could no longer be updated |

To round only in queries would make `pct = a / b * 100` false for the row's own generated column. To refuse would refuse every percentage.

**Test.** `TestABitLiteralIsBytesUnlessANumberIsWanted` and `TestAQuotientKeepsItsFurtherPlaces` in
`internal/sql/compat/rarevalues_test.go`. The second has the example of the manual. It asserts our values, which `docs/reference/types.md` gives.

**Cost.** None.

**Verdict.** The quotients are those of MySQL 8.4 and of Dolt, so the manual states them as a difference, and they are held by `TestAQuotientKeepsItsPlacesAsInMySQL8`. Those of
[decimal parameters and variables](divided-parameter-loses-places.md) do agree with it.

**Why no fix is whole.** Take a table from Dolt or 49fb151c with `pct AS (a / b * 100) STORED` and the row (1, 3, 33.3333). Three things are
promised: that the row stays as it is, that `a / b * 100` is 9.6's 33.3300, and that `pct = a / b * 100` holds, as it does in 9.6. Any two
rule out the third. To give up the first changes stored data, and a mirror would differ from its source. To give up the third makes
`DELETE ... WHERE pct <> a / b * 100` delete sound rows, and silently costs every running program's percentages two digits. So the second is
given up.
