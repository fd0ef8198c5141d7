# A `CASE` that gives an `ENUM` from a `UNION` fails with an internal error

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** generated SQL against MySQL, seed 600005, at 41a8bc77.

**How it showed.** `SELECT CASE id WHEN 1 THEN 'x' ELSE state END FROM (... UNION ALL ...) d` gave error 1815.

**Cause.** The engine plans to look up the name of the member. The [union](union-of-enums-sorts-by-number.md) has since
made a text of it.

**Fix.** The lookup is dropped where the column is no longer an `ENUM` (`compat/collationplan.go`).

**Test.** `TestACaseMayGiveAMemberFromAUnion` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
