# In a storm at full size, a sound voter falls behind and refuses requests

- **Grade:** 3
- **State:** open

**Found by** `TestStorm` with 240 replicas and 40,000 branches, at 6290ba6a.

**How it showed.** For about 8 s, a voter that no fault had struck said that it had not caught up with the leader. That failed 15 of
242,088 reads and 46 of 43,355 writes that were due an answer. It began during a flipped message and a nearly full disk at the leader.
The same schedule, run again to trace it, failed 2 reads and 11 writes at other times. No answer was wrong.

**Cause.** It is not known. The 249 nodes had 16 cores and then 26, at load averages of 270 to 580, so they were starved. But 49fb151c
[refused only one read](../results-of-earlier-releases.md) in such a storm, on 25 cores, so a regression is not ruled out.

**Fix.** None was tried.

**Test.** There is none, since no set case repeats it. The small storms of CI pass.
