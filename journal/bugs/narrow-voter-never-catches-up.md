# A voter whose link is a little faster than the writes never catches up

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the stated limits, at 49fb151c.

**How it showed.** Its link carried 929 kB/s, and the writes needed 813. After 100 s it was about 100 entries behind.

**Cause.** The leader sent up to 32 MiB at once, the link dropped its old queue, and the appends behind the gap were refused. The queue also made a detour look better, whose appends overtook it and were refused too.

**Fix.** Committed entries go to each follower within a window: what it acknowledged in the last round trip and 1.2 s. A backlog that is still arriving is not overtaken by another way. In single runs, a window of whole messages
left the voter 28 entries behind after 100 s; with single entries and no overtaking it was level after 31 s.

**Test.** `TestABacklogGoesNoFasterThanANarrowLinkCarriesIt` in `internal/primary/consensus`.

**Cost.** A backlog starts at 256 kB for each round trip, and doubles. The first form of the window [starved a voter with a slow disk,](slow-disk-voter-never-catches-up.md) and [stalled one behind a silent link.](busy-voter-stalls-at-cut-link.md)
