# If a column is copied into one that both branches have, and dropped, a merged new row loses its value

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** Main added `c` before the branch began, or the branch merged that. Main then copied `b` into `c`, and dropped `b`. The branch's new row, with a value only in `b`, merged with NULL.

**Cause.** Since the base, main has lost a column and gained none, so [the last rule of merges](../the-last-rule-of-merges.md) sees a plain drop.

**Fix.** Any value that the other side added or changed in a dropped column clashes: see [known steps](../merges-cross-known-steps.md). The tests are
`TestANewRowKeepsAValueThatWasCopiedIntoAnOlderColumn` and `TestNoValueIsLostToABackfillOfAnOlderColumnInAnyHistory`. A new row with such a value needs
`--column=TABLE.OLD=` across a lone `DROP`.

## The first fix, which was not enough

It is in 10173b19, with the tests that are named below. Once a value would be left out, the merge reads the base and the side that dropped the column. A kept column counts as gained if:

| It has | As after | A new row clashes |
|---|---|---|
| Changed to the lost value, in any row | An exact backfill, or its last batch | Unless it has one value in both, or only the kept one |
| Had the lost value in most rows of the base | An exact backfill before the fork | If it leaves the kept column blank |
| Got values, and had only blanks | Any backfill after the fork, also of an empty base | The same |
| Had more of its blanks filled than left | The later batches of an inexact one | The same |

A blank is NULL or the default. This only adds clashes, which name `--column`. An edit of the lost column clashed before, and now names the flag too.
If both sides ran the backfill, an edit to NULL is guarded [as for a new column](both-moved-column-loses-edit.md).

The first version worked out one row with all the defaults, and its formulas. An independent, model-run test found that this refused a lone `DROP`
if a formula or a default failed on that row. Now each default is worked out alone (`TestADropMergesThoughNoRowCouldHaveAllTheDefaults`, seen to fail).

**Limit.** An inexact copy that ended before the fork, or that overwrote other values, has the rows of a plain `DROP` beside edits. So has the tail of one
whose values are mostly the default. And a copy of only NULLs makes no commit, so that history is the very history of a lone `DROP`.
The manual says to give the flag unasked there. To have every new row with a value in a dropped column clash would end that,
but refuses new rows across a lone `DROP`, which the manual promises to merge.

**Test.** `TestANewRowKeepsAValueThatWasCopiedIntoAnOlderColumn`, `TestABackfillOfAnOlderColumnIsFoundInAnyHistory` and
`TestAnEditToNullSurvivesABackfillOnBothSides` in `internal/sql/compat`, seen to fail without the fix. `TestADropBesideOrdinaryEditsMerges` keeps the promise.

**Measured.** A model forked in the middle of a staged rename, and then ran more migrations. Of 600 merges, 188 lost a value before, and 45 now; 179 were right both times.
Those that were read had a column of only NULLs. Without such columns, none of 800 lost a value.

**Cost.** One new row across a lone `DROP` of 262,144 rows now takes 1.2 to 1.3 s on busy cores, and took 3 to 4 ms. The `DROP` itself took 1.8 to 1.9 s.
A lone `DROP` is refused if an edit beside it fits the table by chance, as when it sets one flag to the value of a dropped flag.
