# `mirror --follow`, run again at a primary that does not lead, never ends while Dolt is busy

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](follow-again-never-ends.md), at e0a7603. 9cc68fa has it
too.

**How it showed.** Dolt was 100 ms away and took three commits a second. The command had not returned after 150 s, while
the mirror was healthy.

**Cause.** The leader goes on copying, and made every entry first. The command began again each time.

**Fix.** A command that is overtaken ends once the leader has brought the database as far as the source was when the
command reached it. Stopping the leader for the command was left out: the mirror must outlive the command's node.

**Test.** `TestFollowRunAgainEndsAlthoughTheLeaderIsAlwaysAhead` in `internal/dolt/mirror`. The script that showed it
passes. That first
try [ended too early](follow-again-ends-too-early.md) for another cluster.

**Cost.** None.
