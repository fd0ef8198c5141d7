# One scan at a relay shortened the whole cluster's history

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of retention, at 49fb151c.

**How it showed.** A relay with `keep = []` had 3 kB of data and 83 MB of cache on a disk of 100. It counted as tight,
so `min_history = auto` gave way.

**Cause.** The cache counted as used room, although a higher floor frees none of it.

**Fix.** It counts as free.

**Test.** `TestADiskIsTightWhereAShorterLogWouldHelp` in `internal/store`.

**Cost.** None known.
