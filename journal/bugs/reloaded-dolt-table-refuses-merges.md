# A reloaded table refused every merge if Dolt had created it

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** A table that Dolt created, or whose key was once renamed, was reloaded from its dump. Each branch that had edited it was
refused.

**Cause.** Keys were compared by their tags, which the reload made anew.

**Fix.** The merge gives the sides common tags from their [lineage](../which-column-is-which.md) first.

**Test.** `TestValuesFollowTheirColumnsThroughAnyMigration`, and the seeded `TestEditsMergeAcrossRandomMigrationsThatKeepAllValues`.

**Cost.** Such a merge is a landmark.
