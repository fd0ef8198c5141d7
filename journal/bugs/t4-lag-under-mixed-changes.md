# At 100 mixed changes a second the lag was reported as 16 to 18 s

- **Root:** 10
- **Grade:** 3
- **State:** not repeated

**Found by** a model-run benchmark, at 9cc68fa.

**How it showed.** Only as a figure. It would be a bug if reads were refused or memory grew.

**Cause.** Not known. The benchmark was not run again, for want of an idle machine.

**Fix.** None.

**Test.** None.
