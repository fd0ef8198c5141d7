# A stale mirror fails `information_schema` in databases whose names contain its own

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](k10-stale-mirror.md), at 243d056. No release had it.

**How it showed.** While `atlas` was stale, such a query in `atlas_edits` got error 1297.

**Cause.** Any text with the mirror's letters counted as naming it.

**Fix.** Only the whole name counts, in the text or as the current database. In a query it must be in a string or be a
table's database, since an alias of that name failed the query too.

**Test.** `TestAMirrorWithoutItsSourceIsStale` in `test/operations`. Seen to fail without the fix.

**Cost.** None.
