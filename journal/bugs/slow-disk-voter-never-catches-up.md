# A voter whose disk takes over a second to sync never catches up with many writes

- **Grade:** 3
- **State:** fixed

**Found by** the tracing of [a voter's lag in a storm,](voter-lags-in-storm-at-size.md) at f34dee62. 49fb151c has no window, and so does not have it.

**How it showed.** With syncs of 1.3 s and 400 kB of entries a second, a voter that had once missed 4 s of them answered no read in 30
s. Without the window it took 1.4 s.

**Cause.** [The window for backlogs](narrow-voter-never-catches-up.md) is what a follower acknowledged in the last round trip and 1.2
s. Entries also wait for the follower's disk, so behind a slow one the window never grew beyond 256 kB.

**Fix.** Each pulse says how long the sender's latest writes took, and the window's span takes in two of those. The rule against
overtaking keeps the short span.

**Test.** `TestAVoterWithASlowDiskCatchesUpWithManyWrites` in `internal/primary/consensus`, seen to fail.

**Cost.** One optional field in a pulse. A link that is barely wider than the writes queues more behind a slow disk: 2.1 s instead of
0.9 s, at syncs of 0.7 s. At 1.3 s it overflows, as it does without a window, and that voter stays behind either way.

**Tried and failed.** A span that takes in only one write left reads at 14 s for syncs of 1.3 s, and over 30 s for 1.8 s. With two they
take 2.2 and 2.7 s, as without a window.

**On real processes,** an independent, model-run test had 189 kB of writes a second, on a starved machine. With syncs of 1.3 s the voter
answered after 5 to 15 s, and before the fix not in 42 s. With 0.7 s and a link of 1.15 to 1.3 times the writes, it keeps up in neither form,
and now falls about twice as far behind. A voter [now acknowledges committed entries before its sync,](../confirming-at-the-majority.md) and the longer span is gone.
