# A search misses a row whose virtual text Dolt computed otherwise

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test that pushed indexed formulas from Dolt 2.3.0, and mirrored those that were refused.

**How it showed.** With `w CHAR(9) AS (v)`, `KEY (w)` and `v = 'a '`, a mirror showed `w` as `'a'`, but `WHERE w = 'a'` found nothing. A push of that history was refused.
So was one with `w AS (doc->>'$.a')`, where `JSON_OBJECT` had put a date there.

**Cause.** Both formulas counted as alike in Dolt, so readers believed the index. But Dolt keeps the trailing spaces of a `CHAR`, and indexes a date as it was spelt before the document was stored.

**Fix.** Such an index is [in doubt](../keys-in-two-orders.md), like one under a Unicode collation. The push is taken. Readers compare the index with the rows, and refuse a search if they differ.
Never to search it would be right too, but `doc->>'$.id'` is the usual way to index a document.

**Test.** `TestNoSearchMissesATextThatDoltComputedOtherwise`, seen to fail.

**Cost.** Each node reads such an index and its rows at their first use, unless the table is sealed. That was not timed. One odd row stops the searches of its index and the table's writes, until the index is dropped.

**Left.** A table without a primary key is never compared. Its push is refused, and [a mirror believes it](unvetted-seal-is-believed.md).
