# A lone primary whose clock is wrong from its start makes `undo` and `AS OF` take the wrong state

- **Grade:** 1
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** With a clock that is an hour slow, a write is dated before a time that it followed, and that time is not
refused as doubtful.

**Cause.** Entries are dated by [the middle one of the voters' clocks](../dating-by-the-middle-clock.md), and a lone voter's is
the only one. Disorder under 0.25 s in the logs of earlier releases passes too.

**Fix.** None, and none was tried. A node without peers has nothing to compare its clock with. Relays' clocks could vote, which
needs round trips to them in the protocol. Until then, run three primaries, or name a commit in place of a time.

**Test.** `TestALoneVotersSlowClockPutsNoWriteBeforeAnEarlierTime` in `internal/primary` is an expected failure.

**Cost.** None.
