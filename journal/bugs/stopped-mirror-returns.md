# A promotion restarts a mirror that was stopped long ago

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of the operator's tools, model-run, at 9cc68fa.

**How it showed.** A relay was seeded from a primary while a mirror ran. The mirror was stopped, and the relay later
promoted. A deleted branch returned and a new one was deleted.

**Cause.** The seed had the voter's notes of that day, and the promotion took their mirrors.

**Fix.** Mirrors are in the log. Notes that are older than the head give no mirrors and no members. See [the
design](../decisions-in-the-log.md).

**Test.** `TestAPromotionRestartsNoMirrorThatWasStopped` in `test/operations/decisions_test.go`. It fails on the program
of 9cc68fa. `TestNotesOlderThanTheHeadGiveNoMirror` in `internal/primary` covers notes of 9cc68fa.

**Cost.** A new kind of Raft command, and version 2 of the group's note. Each decision takes a position in the log, and
is refused while a voter of 9cc68fa is in the group.
