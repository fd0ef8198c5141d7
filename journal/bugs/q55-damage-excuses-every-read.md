# One flipped byte excuses every later failed read on that node

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of the journal and the checker, at 9cc68fa.

**How it showed.** A node that never mended itself would have passed "whole data".

**Cause.** The excuse lasted until the node was wiped.

**Fix.** Each fault of a disk excuses one spell of failed reads, of 10 s from the first. Others need an outage of the node or of a
majority.

**Test.** `TestDamageExcusesOneSpellOfFailedReads` in `internal/verify/checker/excuses_test.go`. Seen to fail without the fix.

**Cost.** None.
