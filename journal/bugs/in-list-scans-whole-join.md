# A join with `WHERE id IN (list)` reads both whole tables

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** Over 100 ms for three keys among 100,000, and `FOR UPDATE` then clashed with any row. 9cc68fa took 2 to 7 ms.

**Cause.** `beginsIndex` is false once a table's columns are pruned, so the list is costed as a scan.

**Fix.** None yet.

**Test.** None yet: it shows as time, and no test counts the rows that this plan reads.

**Cost.** None.

**Known issue.** A join that picks its rows by `IN` or a range can scan whole tables, and `FOR UPDATE` then gets 1213 for any
change to them. 9cc68fa used the index. Select `t.*` of that table.
