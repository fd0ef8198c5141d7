# `undo --by` does not list a copy of a cleared cell beside a wider key

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes beside it. 10173b19 has it too.

**How it showed.** A bot set a cell to `NULL`. That was squashed, or first published, together with `MODIFY id BIGINT`. The undo listed neither ref.

**Cause.** Under another form of the key every row seems new, and the `NULL`s of a new row counted as no edit.

**Fix.** Under another form of the key they do.

**Test.** A case of `TestAnUndoOfOneUserFollowsThatUsersChangesWhereverOthersTookThem` in `test/operations`.

**Cost.** Such a copy is listed if any row has `NULL` in that column.
