# A wiped voter may never catch up under steady writes

- **Root:** 1
- **Grade:** 3
- **State:** fixed for any link that is faster than the writes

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

**Fix.** [A window for each follower](narrow-voter-never-catches-up.md) wins back that fifth.

**Why a slower link cannot do.** If the writes bring W new bytes a second that do not compress, and the link carries L, what the voter lacks grows by
W - L a second under any protocol. For L below W only slower writes help, and one narrow link would then set the pace of a sound
majority, which breaks "Available" for all to spare one voter.

**A try that failed.** To win back the fifth, the link for entries kept its queue however old it was. Each cell is one run of 70 s, on
busy cores:

| Link, KiB/s | Entries behind at the end, as it is | With the queue kept |
|--:|---|---|
| 600 | 104, at a steady 2.0 entries a second | 102; 2.7 a second at best, and one stall of about 10 s |
| 900 | 28, and keeping pace | 73, with two stalls |

It confirms the cause, but gains nothing, and no run caught up. The stalls are likely the outdated appends that the drop is there to
shed.

**Test.** `TestAWipedVoterOnALinkSlowerThanTheWritesHoldsNoneUpAndCatchesUpOnAFasterOne` in `test/faults`. The window has its own test.

**Cost.** That of the window.

**Limit.** The guide to sizing asks for a link that is a quarter faster than the writes.
