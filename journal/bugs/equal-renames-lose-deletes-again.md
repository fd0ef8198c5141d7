# Equal renames lost deletes and edits if a name was used twice

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** Both sides ran `DROP TABLE roads; RENAME TABLE draft TO roads`, or renamed a table and created its name anew. A row that
one side deleted came back.

**Cause.** The former table was sought only if the base lacked the new name, and only among the names that were gone.

**Fix.** If the [lineage](../which-column-is-which.md) of both sides leads to the same table of the base, that is the base, whatever the
names. And if both began a new table, its rows are new though the old one had equal ones.

**Test.** `TestATableThatBothSidesRenamedMergesAgainstWhatItWas` and `TestARowOfATableThatBothSidesBeganAnewIsNewThoughTheOldOneHadIt`.

**Cost.** A merge across a change of schema reads the landmarks twice.
