# The same migration on both sides refused the merge

- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of merges, at db34dfc.

**How it showed.** Both branches ran one `ADD COLUMN ... DEFAULT`, and the merge said that both had rewritten the table.

**Cause.** A side's edits were found by comparing stored bytes with the base, which had another form.

**Fix.** If both sides have one new schema, the base is migrated to it first.

**Test.** `TestAMigrationMergesWhetherOneSideRanItOrBoth`.

**Cost.** Such a merge rewrites the base's table once.
