# The boxes of two crossing streets do not overlap

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** `MBROverlaps` of a horizontal and a vertical line was 0, and is 1 in MySQL.

**Cause.** A rule followed the OGC here.

**Fix.** It is deleted.

**Test.** `TestTheBoxesOfCrossingStreetsOverlap` in `internal/sql/compat`.
