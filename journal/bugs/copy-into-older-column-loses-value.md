# If a column is copied into one that both branches have, and dropped, a merged new row loses its value

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** Main added `c` before the branch began, or the branch merged that. Main then copied `b` into `c`, and dropped `b`. The branch's new row, with a value only in `b`, merged with NULL.

**Cause.** Since the base, main has lost a column and gained none, so [the last rule of merges](../the-last-rule-of-merges.md) sees a plain drop.

**Fix.** None yet. `--column=t.b=c` carries the value, but no clash asks for it. To have every new row with a value in a dropped column clash would end it,
without inference. That refuses new rows across a lone `DROP`, which the manual promises to merge.

**Test.** The expected failure `TestANewRowKeepsAValueThatWasCopiedIntoAnOlderColumn` in `internal/sql/compat`.

**Cost.** None.
