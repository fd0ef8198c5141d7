# A new row loses its value if a column was renamed, and later replaced by a copy

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges. 49fb151c has it too.

**How it showed.** A column was renamed. Later it was renamed aside, copied into a new one of that name, and dropped. An older branch's new row merged with `NULL` there.
So it did if another column then took the copy's name.

**Cause.** A copy was sought only under the first and the last name of a dropped column, and not at all once another had taken one of those.

**Fix.** It is sought under all its names (`findCopies` in `table/merge/lineage.go`), and must still have had all its values.

**Test.** Two cases of `TestValuesFollowTheirColumnsThroughAnyMigration` in `internal/sql/compat`, seen to fail.

**Cost.** A merge reads all commits since its base if a column was renamed, and dropped after another had been added.
