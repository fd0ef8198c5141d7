# A wiped voter may never catch up under steady writes

- **Root:** 1
- **Grade:** 3
- **State:** open

**Found by** reasoning in the project's own reviews, at 9cc68fa.

**How it showed.** With real processes, 3.7 commits of about 220 kB a second, and 2 MB to copy. Each link was run once.

| Link, KiB/s | Entries that it carried a second | Outcome |
|--:|--:|---|
| 400 | 1.7 | 160 entries behind after 70 s |
| 600 | 2.1 | 115 behind |
| 900 | 3.1 | 55 behind |
| 1,000 and 1,150 | | level after 35 s |
| 1,400 | | level after 10 s |

**Cause.** Its link must carry the copy beside the writes. Below about 800 KiB/s it cannot carry the writes alone. At 600 and 900
about a fifth of it carried nothing of use. The likely cause is that a queue which is 3 s old is dropped, and the entries behind the
gap are refused.

**Fix.** None. No protocol catches up over a link that the writes fill, and each further snapshot keeps the chunks of
the last.
Slowing the writes for its sake was weighed, but one narrow link would then set the pace of a sound majority. A window for each
follower that fits its link could win back the fifth. It would only move the limit, and changes what every election and detour
relies on, so it was not built.

**Test.** `TestAWipedVoterCatchesUpOverALinkThatTheWritesFill` in `test/faults`, an expected failure.

**Cost.** None.

**Known issue.** An emptied primary whose link is less than about a quarter faster than the writes catches up only when they ease.
