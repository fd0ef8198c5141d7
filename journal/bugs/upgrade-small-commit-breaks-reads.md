# In an upgrade from 1252a5d, a write that the steps allow makes upgraded followers fail reads

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** An update of 200 rows, or a branch at an old commit, left an upgraded replica failing reads.

**Cause.** The steps allowed small writes, but whether an entry carries its chunks depends on bytes and on what was
collected.

**Fix.** The changelog's steps from 1252a5d stop all writes before the first restart. The script follows the old steps,
and so still fails; the rest is [Q42](q42-upgraded-replica-ready-but-fails.md).

**Test.** None: only the steps have changed.

**Cost.** Writes pause for the whole of an upgrade from 1252a5d.
