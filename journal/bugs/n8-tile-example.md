# The manual's tile example fails

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** It got 401 on a cluster from `init`, and crashed on a NULL.

**Cause.** It sent no login, and took every row for placed.

**Fix.** It logs in as the commands do, and passes over rows without a place.

**Test.** `TestTheTileExampleLogsInAndPassesOverNULL` in `test/operations` runs the page's own text. It was not run on
the old text.

**Cost.** None.
