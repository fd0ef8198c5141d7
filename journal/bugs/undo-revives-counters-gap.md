# `undo` brings back a counter's old gaps, so values are generated twice

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 99fde85b. No release had it.

**How it showed.** A database was dropped and made again, and an undo looked back past that. After a high key was rolled back, its new table generated
1 to 5 a second time.

**Cause.** An undo restored each property of a counter whose last change was a delete. So it also restored gaps that had been used up, or were another counter's.

**Fix.** A counter's properties come back only together, as the entry that deleted its ceiling found them, and only if none has changed since.

**Test.** `TestACountersGapsComeBackOnlyWithTheCeilingThatTheyWentWith`, seen to fail.

**Cost.** None.
