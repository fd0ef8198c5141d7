# A long `IN` list on an index that ignores case takes the square of its length

- **Root:** 6
- **Grade:** 2
- **State:** open

**Found by** an independent, model-run test of the fixes to SQL, at eb30e0f.

**How it showed.** 5,000 texts took 9 s. 9cc68fa is as slow.

**Cause.** Not traced. It looks like the engine's building of ranges.

**Fix.** None yet.

**Test.** None yet: it shows as time, and no test counts the rows that this plan reads.

**Cost.** None.

**Known issue.** An `IN` list of thousands of texts on an indexed column that ignores case takes seconds. Send shorter lists.
