# An `IN` list of quoted values on a binary or fractional column compares every row with every item

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** 3,000 items on 30,000 rows took over 2 s, and 0.03 s in 9cc68fa.

**Cause.** `keysOfItem` declines a literal of another kind than the column.

**Fix.** None yet.

**Test.** None yet: it shows as time, and no test counts the rows that this plan reads.

**Cost.** None.

**Known issue.** A long `IN` list of quoted values on a `VARBINARY`, `DECIMAL` or `DOUBLE` column is far slower than in 9cc68fa.
Send values of the column's kind.
