# A merge lost the values of a column that was rebuilt and then renamed

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** Main rebuilt `name` through a copy, and later renamed it. A branch's new row (2, 'Fern Road') merged as (2, NULL).

**Cause.** A copy was known only by the name that it had in the end.

**Fix.** The [lineage](../which-column-is-which.md) notes a copy when it takes the name. A commit that renames a column is now a landmark.
Among stored commits, which are not, a merge reads all if a possible copy was renamed between two landmarks.

**Test.** `TestValuesFollowTheirColumnsThroughAnyMigration`, and the seeded `TestEditsMergeAcrossRandomMigrationsThatKeepAllValues`.

**Cost.** Such a merge across stored commits costs about 12 µs for each.
