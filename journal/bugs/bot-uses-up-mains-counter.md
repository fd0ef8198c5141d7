# High keys that were rolled back on a bot's branch use up the counter of `main` for good

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of rights, at 49fb151c.

**How it showed.** A bot inserted twenty high keys, each before a generated row, and rolled back. Inserts on `main` then
got error 1467, also after a restart.

**Cause.** The log kept only the latest range that a counter had leapt over, and only if it was a sixteenth of the
values.

**Fix.** It keeps the 256 widest, of any size, in a new property (`vcs/leaps.go`). A counter that is used up goes back
to the lowest that is above all branches, and later to the next. A leap that an earlier release recorded joins them.

**Test.** The seeded `TestACounterComesBackFromAnyLeapsAndRepeatsNoValue`, and
`TestACounterGoesBackToALeapThatAnEarlierReleaseRecorded`.

**Cost.** Each leap still spends up to a million values, and a writer who generates all values of a narrow column still
uses them up, as in MySQL.
