# The times of commits and entries ignored the session's zone

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** At `+02:00`, a branch that was just written counted as idle for an hour, and `AS OF` a time from the
log meant two hours earlier.

**Cause.** System tables gave UTC, while `NOW()` and `AS OF` use the zone.

**Fix.** They give the session's time. They stay `DATETIME`s, as in Dolt, since a commit's date need not fit a
`TIMESTAMP`.

**Test.** `TestTheTimesOfHistoryAreInTheSessionsZone` in `internal/sql/compat`.

**Cost.** None.
