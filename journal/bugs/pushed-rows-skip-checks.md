# A push brings rows that break a CHECK

- **Grade:** 1
- **State:** fixed

**Found by** a model-run review of the known issues, which scripted it, at 49fb151c.

**How it showed.** Dolt took -4 under `CHECK (lanes > 0)` in a table with a virtual column, and so did the push.

**Cause.** Dolt skips the checks of such a table, and a push was tested only against the types that Dolt does not heed.

**Fix.** The changed rows of every table with an enforced check are tested, and all its rows if its definition has
changed. A push is refused if more rows break a check than before. A check that cannot be evaluated here counts as kept.

**Test.** `TestAPushIsRefusedOnlyForANewRowThatBreaksACheck` in `internal/sql/server/pushedchecks_test.go`.

**Cost.** A push reads the changed rows of such tables. A Dolt database whose heads or tags have such rows must be
mended before its first push.
