# The manual's claim that a sync holds up no query was unmeasured

- **Root:** 11
- **Grade:** 3
- **State:** not repeated

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** It did not show. On a replica with `cpus = 1`, strace delayed each of seven syncs by 2 s, under a steady
writer. The slowest of 1,967 reads took 9 ms. That was one run.

**Cause.** None: the claim holds.

**Fix.** None is needed.

**Test.** None, since it would be a timed test.

**Cost.** None.
