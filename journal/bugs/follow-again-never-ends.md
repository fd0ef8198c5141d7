# `mirror --follow`, run again, never ends while Dolt is busy

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at f90bc3f. 9cc68fa has it too.

**How it showed.** Dolt was 100 ms away and took ten commits a second. The command that was to store a new password
never returned, so the mirror kept the old one and grew stale.

**Cause.** The command went on for as long as the journal had more, which a busy one always has.

**Fix.** It ends once the database has all that the source did before it began, by the measure that the lag uses.

**Test.** `TestFollowRunAgainEndsAlthoughTheSourceNeverRests` in `internal/dolt/mirror`. The script that showed it
passes.

**Cost.** None.
