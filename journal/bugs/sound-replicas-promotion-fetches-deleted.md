# `promote` fills a sound replica's disk with deleted commits

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core, at 55d2a0c8. No release had it.

**How it showed.** Imports came and were deleted while the relay was down. A replica that used 1 of 100 MB fetched them from another replica
in its promotion, and then refused every write. With more imports, `promote` failed for room.

**Cause.** The commits that no relay in touch has were fetched without [the bound on the room for history,](promoted-replica-fills-its-disk.md)
and a full disk was fatal.

**Fix.** A promotion fetches commits that no ref needs within that bound, and gives up the rest, [if it is forced](tight-promotion-drops-deleted-commits.md).

**Test.** `TestAPromotionNeedsRoomOnlyForWhatItsRefsReach` in `internal/primary/promotion`, seen to fail. It has no real disk. The finder's case
passes with 7 and with 10 imports.

**Cost.** `undo` cannot reach what did not fit, and that is lost once the other replica collects it.
