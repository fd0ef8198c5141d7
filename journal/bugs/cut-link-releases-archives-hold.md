# An archive lost an import for good after its link was down for 20 s

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of archives, at 49fb151c.

**How it showed.** The archive had the entries of an import and of its branch's delete, and was still fetching the data.
After the cut the floor leapt over the import, although `hold` was an hour. Its feed with rows then answered 503 there
for ever.

**Cause.** A follower held the floor for its gap only while a fill ran. A report in the pause between two tries named
its head.

**Fix.** An archive always reports the position at which it is durably whole, or the floor if that is higher. If its
hold does run out, [its status names the stretch](full-archive-hides-its-gap.md), and the feed with rows answers 410
there.

**Test.** `TestAnArchiveHoldsTheFloorBetweenItsTriesToFillAGap` in `internal/replication/follower`.

**Cost.** An archive with a full disk holds the floor for all of `hold`.
