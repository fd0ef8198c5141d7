# Dolt's edit in a keyless table, or a wider type, counts as emptying other columns

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges. No release had it.

**How it showed.** A column had its default in all rows. After such a commit, a branch's first value there clashed, and `--ours` left it out.

**Cause.** [The search for signs](dolt-drop-add-merges-silently.md) compared bytes, and did not ask whether the column had had a value.

**Fix.** A column that had only the same default before is not doubted.

**Test.** `TestAColumnThatWasEmptyAllAlongIsNotDoubted`, seen to fail without the fix.

**Cost.** One more scan of such a table.
