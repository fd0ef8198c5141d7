# After the same change of a key's type on both sides, a merge brings back deleted rows

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the fix of [alike-narrowing-is-refused](alike-narrowing-is-refused.md). No release had it.

**How it showed.** Both sides made a key a `TIMESTAMP` in another time zone than the merge's, or shortened its values to fit. Each deleted a row, and the merge had both.

**Cause.** The base got other keys than the sides, so all their rows looked new.

**Fix.** A key may be narrowed alike only as an integer or a text, and only if every old key fits. No column may change to or from `TIMESTAMP` (`canMigrate`).

**Test.** `internal/sql/server/testdata/migratedalike.txt`, seen to fail without the fix.

**Cost.** The other changes of that kind clash, as in 49fb151c.
