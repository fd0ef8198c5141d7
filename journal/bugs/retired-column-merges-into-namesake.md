# Edits of a retired column went into its namesake

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** Main renamed `status` away, added an empty `status`, and dropped the old one. A branch's edits landed in the new one.

**Cause.** Any column that had stood beside the dropped one counted as its copy.

**Fix.** In the [lineage](../which-column-is-which.md) a copy takes the name after the drop, or has all the values at the drop.

**Test.** `TestAColumnThatIsRetiredGivesNothingToItsNamesake`.

**Cost.** Comparing the two columns reads the table, up to the first difference.
