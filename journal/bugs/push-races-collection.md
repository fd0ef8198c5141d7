# A lawful push fails with "chunk is missing" if a collection runs meanwhile

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of the Dolt connector, once, at 9cc68fa, and then repeated with Dolt.

**How it showed.** Four clients pushed and deleted branches, with a collection each second. In 118 rounds 4 commands
failed: a push, and then the delete of its branch.

**Cause.** The node told Dolt that it had the commits of a deleted branch, and collected them before the push ended.

**Fix.** The push may take such chunks from the view that its session holds. A limited user's may not, and is told of no
such chunk. The same run had no failure in 120 rounds.

A later model-run check still saw 1 of 64 pushes fail, at `min_history = 1s`. Over a link of 100 ms it repeated in 6 of 6. The
log behind the push's root had been pruned, so Dolt read the root again, and the new session lacked what the first had
kept. A push may now take a chunk from any session of the database.

**Test.** `TestAPushOutlastsTheCollectionOfWhatItWasToldIsHere` and `TestAPushThatReadsTheRootAgainKeepsWhatItWasToldIsHere` in
`internal/dolt/remote`. Both were seen to fail without their fixes.

**Cost.** None.
