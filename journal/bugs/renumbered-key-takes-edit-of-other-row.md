# An edit lands in another row after a key was replaced by a copy

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main replaced the primary key by a column with other numbers, under the old name. A branch's edit landed in another row, and its delete was lost.

**Cause.** A copy that took a column's name counted as that column, and only values in it were doubted.

**Fix.** No copy counts as its original any more. The table clashes if either side has replaced a column of its key, or of the unique index that stands in for one.

**Test.** `TestNoChangeCrossesAKeyThatWasReplaced`.

**Cost.** A key that was copied exactly needs `--column`, also if both sides did it.
