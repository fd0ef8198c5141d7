# A few texts of floats and parameters, and a few comparisons, still differ from MySQL

- **Grade:** 2
- **State:** open

**Found by** model-run comparisons of [two](rare-texts-lack-digits.md) [fixes](rare-operands-beside-bytes-differ.md) with MySQL 9.6. It is what they left.

**How it showed.**

- `GROUP_CONCAT` of a subquery's `FLOAT` has fewer digits. So have a `FLOAT` in a `UNION` with a text, and some [grouped extremes](derived-subquery-float-has-more-digits.md).
- `CONCAT(TIMESTAMP(?))` of a `DATE` parameter, and a `TIME` parameter in `LENGTH` and other functions of texts, lack `.000000`.
- A `DATE` parameter is `IN (SELECT ...)` a text of its day with another time.
- Bytes `LIKE _latin1 x'E9'` go by that letter's UTF-8.
- A formula compares a document as such in a `BETWEEN` that has a `BIGINT`, where a query reads the text `"15"` as a number.

**Cause.** Each takes a path that those fixes do not see. They were not traced further.

**Fix.** None was tried.

**Test.** The expected failures `TestTheRarestUsesOfDateAndTimeParametersAreMySQLs` in `internal/sql/server`, for the parameters, and
`TestTheRarestSpellingsAreMySQLs` in `internal/sql/compat`, for the rest. Their answers are those of MySQL 9.6.
