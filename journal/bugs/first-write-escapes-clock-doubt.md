# A write just after a lone primary's start escapes the doubt of its fast clock, and `undo` goes too far

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core, with clocks moved for single processes.

**How it showed.** A lone primary restarted with a clock an hour fast, and took a write at once. Its followers had the right time, and
its status soon said `clock`. Yet `undo` to a true time dropped good rows and revived a deleted branch.

**Cause.** A follower's first report may be of any age, so it cannot show that the primary is ahead. The first entry thus had no
margin, and [later margins ended at the entry before](followers-clock-blocks-undo.md), which was that one.

**Fix.** A margin now reaches back to the last entry whose time another clock confirmed. The voters keep that time across restarts. A
leader that learns of such a doubt also makes an entry, so that readers know of it although no client writes.

**Test.** `TestWhatAFastClockDatedBeforeAnyFollowerSpokeIsPutInDoubt` in `internal/primary`, seen to fail without the fix.

**Cost.** The applied note gets version 3 and 8 more bytes while the last time is unconfirmed. If the first follower that a lone
primary ever hears has a slow clock, the times within its error stay refused, since nothing tells which of the two was right.

**Tried and failed.** Not built: holding writes until a follower's second report would delay every start, and miss the followers that
come later.
