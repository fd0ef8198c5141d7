# A range of `relaychain_log` that ends inside a resync leaves changes out, with no mark

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7. 9cc68fa has it too.

**How it showed.** A replica was resynced from position 3 to 24. `WHERE position BETWEEN 3 AND 8` gave only the row of 3, with no error,
though a branch was deleted at 4.

**Cause.** A resync has the position at which it ends, so the scan stopped before it.

**Fix.** Such a range fails, as one that begins inside a resync does.

**Test.** `TestARangeOfTheLogThatEndsWithinAResyncIsRefused` in `internal/sql/server`, seen to fail without the fix.

**Cost.** None.
