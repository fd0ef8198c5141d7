# A resync whose sender knows no time is dated by the receiver's clock

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** reading, as what was left of [the same fault with a known time](resync-dated-by-a-slow-clock.md), and then shown by a test.

**How it showed.** On a node with a slow clock, a time within the jump passed for one after it, so `AS OF` and `undo` took the later state.
If the clock was slow enough, so did a time before the jump.

**Cause.** The resync did not record where its time came from. The first guess was that only an earlier release's pruning leaves a sender
without that time. But a sender that has just been resynced itself has none either. And one that had skipped a single entry passed its own
clock's time on as that of the entry.

**Fix.** A jump is undated unless the manifest says that its sender gave a time. `Timeline.Check`, which both `AS OF` and `undo` pass, refuses a time
that only an undated jump's own date puts after it. An entry that follows the jump, or is filled in within it, settles the times from its own on. The date of
such a jump is never given as an entry's, to another node or when the log is pruned.

Dating the jump in the far future would have needed no flag. But the change feed shows that date, and readers would stop at the jump for good.

**Test.** `TestAResyncWhoseSenderKnowsNoTimeIsNotDatedByTheReceiversClock` in `internal/replication/transfer`, seen to fail without the fix.

**Cost.** The times between an undated resync and the next entry are refused, even if the clock is right, unless the log is filled in. Resyncs that
earlier releases made count as undated.
