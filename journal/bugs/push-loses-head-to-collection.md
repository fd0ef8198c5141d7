# A push fails if a collection takes the commit that it was told is here

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](push-races-collection.md), at d7bd45b.

**How it showed.** The commit of a long deleted branch was pushed again while a collection ran. In 3 of 14 tries Dolt ended
with "dangling references". Nothing changed, and a second push worked.

**Cause.** Dolt asks twice whether its head is here. The answer came from the present view, and so changed.

**Fix.** A chunk that the connection's session keeps counts as present.

**Test.** `TestAChunkThatAPushWasToldIsHereStaysSo` in `internal/dolt/remote`. Seen to fail without the fix. The script passes.

**Cost.** None.
