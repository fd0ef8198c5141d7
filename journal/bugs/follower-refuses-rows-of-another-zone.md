# A follower refuses rows that keep a check in their writer's time zone

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test that sent the same statements to a voter and to a follower, before any release.

**How it showed.** With `time_zone = '+09:00'` and `CHECK (HOUR(at) BETWEEN 9 AND 17)`, a follower refused 10 o'clock, and told the client to correct
the row "in the clone". Once a voter had stored that row, a follower could not rename the table, or merge or cherry-pick the row.

**Cause.** The voter holds a follower's rows to the rules of a push, which test checks in UTC.

**Fix.** For a follower, the voter passes over a check that reads a column of times or a virtual one, or that asks for the zone while it runs.
The follower has tested it as any session does. Pushes are tested as before. These were weighed, and not built:

- Sending the session's zone does not help a rename or a revert, whose rows may be from many zones.
- Trying each zone costs over a thousand runs for a row that is wrong.
- Testing no check of a follower would be simplest, but the others can be tested without a false refusal.

At first only `TIMESTAMP` columns counted. But a literal with an offset is converted too, before the check runs, when it is compared with a `DATETIME`.

**Test.** `TestAFollowerTakesRowsThatKeepACheckInTheirWritersZone` in `internal/sql/server`. Each case was seen to fail without the fix.

**Cost.** A dishonest follower with a writer's password can store a row that breaks such a check. That writer could also drop the check.
