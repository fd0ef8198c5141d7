# At 100 mixed changes a second the lag was reported as 16 to 18 s

- **Root:** 10
- **Grade:** 3
- **State:** not repeated

**Found by** a model-run benchmark, at 9cc68fa.

**How it showed.** Only as a figure. It would be a bug if reads were refused or memory grew.

**Cause.** Probably too few cores. [A rerun](../leads-links.md) had a p99 of 0.26 s over one link. With 21 nodes on four cores it had 9.6 s, of which
confirmations took 9.2, and no read failed.

**Fix.** None.

**Test.** None.
