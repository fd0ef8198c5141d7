# After a node with a fast clock is promoted, `undo` and `AS OF` go back to before the promotion

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core, with clocks moved for single processes.

**How it showed.** A relay whose clock was an hour fast was promoted. Its status said that the times in doubt are refused, but `undo`
to a true time dropped good rows.

**Cause.** `promote` dates the epoch's first entry by its own clock, and later margins ended there.

**Fix.** [The same as for a first write:](first-write-escapes-clock-doubt.md) an epoch begins with no confirmed time.

**Test.** `TestWhatAFastClockDatedBeforeAnyFollowerSpokeIsPutInDoubt` in `internal/primary`, seen to fail without the fix. It begins a
cluster and not an epoch, so only the test's script has shown the promotion itself.

**Cost.** None of its own.
