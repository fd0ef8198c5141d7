# A database refuses writes for good if the primary that was copying it died

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of the manual, which stated it, at 9cc68fa.

**How it showed.** A voter was killed during `relaychain mirror`. The other two refused writes to that database until an
operator ran the command again.

**Cause.** The copy's ownership was in the log, and only its own command ended it.

**Fix.** The record names the voter. That voter ends it if it finds no such command running, and the leader does after
it has been out of touch for 5 s. A copy that was only frozen then fails, since its entry needs the record. Records of
9cc68fa name nobody, and still need `--stop`.

**Test.** `TestACopyThatDiedWithItsVoterGivesTheDatabaseBack` in `internal/dolt/mirror`. On three voters, writes came
back after 8 s, where they had not after 25.

**Cost.** A copy whose voter is cut off for about 8 s must be run again. It keeps its download.
