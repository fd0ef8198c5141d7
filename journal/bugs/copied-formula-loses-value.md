# After a generated column is copied to a plain one and dropped, merged rows lack its value

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** A branch's new row merged with NULL in the plain column, and an edit of the formula's input left the old result there.

**Cause.** Generated columns were exempt from [the last rule of merges](../the-last-rule-of-merges.md).

**Fix.** If any plain column was gained, a new row clashes, and so does an edit that changes the formula's result. `--column` carries the result over.

**Test.** `TestAGeneratedColumnThatWasCopiedToAPlainOneLosesNoValue` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** The same clashes follow an `ADD` and the unrelated `DROP` of a generated column.
