# A wiped voter may never catch up under steady writes

- **Root:** 1
- **Grade:** 3
- **State:** open

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** It was only reasoned.

**Cause.** Its link must carry the copy beside the writes. If the spool falls 32 MiB behind, it takes another snapshot.

**Fix.** None. No protocol catches up over a link that the writes fill, and each further snapshot keeps the chunks of
the last.
Slowing the writes for its sake was weighed, but one narrow link would then set the pace of a sound majority.

**Test.** `TestAWipedVoterCatchesUpOverALinkThatTheWritesFill` in `test/faults`, an expected failure.

**Cost.** None.

**Known issue.** An emptied primary whose link is barely faster than the writes catches up only when they ease.
