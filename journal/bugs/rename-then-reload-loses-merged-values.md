# A merge lost the values of a column that was renamed and then reloaded

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges and history, at 49fb151c.

**How it showed.** Main renamed `name` to `name_en`, and reloaded the table's dump. An older branch's new row (2, 'Fern Road') merged as (2,
NULL).

**Cause.** The reload made a tag from the new name, so the column had neither the tag nor the name of the base's.

**Fix.** The [lineage](../which-column-is-which.md) takes the two steps one after the other.

**Test.** `TestValuesFollowTheirColumnsThroughAnyMigration`, and the seeded `TestEditsMergeAcrossRandomMigrationsThatKeepAllValues`.

**Cost.** A merge across a change of schema reads the landmarks twice.
