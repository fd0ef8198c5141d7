# After one write through a voter whose clock is wrong, `undo` and `AS OF` take the wrong state

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a model-run trial of db34dfc as an operator would use it.

**How it showed.** One voter's clock was 40 s ahead for one write. An undo to a later time took back a confirmed row, and
brought back a deleted branch.

**Cause.** The write's own voter dated the entry, and readers took the first entry after a time for the boundary.

**Fix.** [The leader dates by the middle clock](../dating-by-the-middle-clock.md), times rise with positions, and readers
refuse a time at which the log is out of order or the clocks disagreed. The status names the clock.

**Test.** `internal/primary/dates_test.go`, `internal/primary/clocks`, `internal/model/repo/timeline_test.go`,
`TestAnUndoRefusesATimeAtWhichTheLogIsOutOfOrder` and `TestAsOfATimeIsRefusedWhereAWrongClockLeftTheLogOutOfOrder`.

**Cost.** The first `AS OF` a time after a start, and each `undo` to a time, read the part of the log that is not known to
be in order: after an upgrade, all that the earlier release wrote.
