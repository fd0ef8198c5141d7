# A frame of an INTERVAL over a TIME was empty

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 49fb151c.

**How it showed.** `RANGE INTERVAL 30 MINUTE PRECEDING` had no rows once one was before 00:30, and `INTERVAL 2.5 SECOND`
was rounded.

**Cause.** Edges were found by the engine's arithmetic and intervals.

**Fix.** The interval is read as `DATE_ADD` reads it, and edges are compared in microseconds. Months over a `TIME` are
refused.

**Test.** `TestFramesOfIntervals` in `internal/sql/compat`.

**Cost.** None.
