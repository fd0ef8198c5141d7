# After a dump was reloaded, a merge put values into the wrong columns

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** `name` had once been renamed to `old_name`, and a new `name` added. Main reloaded the table's own dump. A branch's new
row ('Mill Lane', 'Fern Road') merged as (NULL, 'Mill Lane').

**Cause.** Tags are hashes of names, and the merge trusted them across a table that was made anew.

**Fix.** Columns are paired by their [lineage](../which-column-is-which.md), which goes by names at the commit that makes a table anew.

**Test.** `TestValuesFollowTheirColumnsThroughAnyMigration`, and the seeded `TestEditsMergeAcrossRandomMigrationsThatKeepAllValues`.

**Cost.** A merge across a change of schema reads the landmarks twice.
