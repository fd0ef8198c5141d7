# A mirror stays fresh for three minutes if its source freezes during the read of its feed

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 41a8bc7.

**How it showed.** A mirror of a busy cluster served a deleted branch for 188 s with a `max_staleness` of 5 s, in 2 of 5
freezes of the source.

**Cause.** Each kind of request had to count its own wait as the source's silence, and the read of the feed did not.

**Fix.** Every HTTP request goes through one function, which counts the wait.

**Test.** `TestTheWaitForASourcesFeedCountsAsSilence` in `internal/dolt/mirror`. The script that showed it passes.

**Cost.** None.
