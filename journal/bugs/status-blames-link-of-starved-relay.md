# `status` blames the link to a starved relay

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, with a real relay that had 4 ms in each 100.

**How it showed.** The relay lagged by 641 ms at worst, and "the largest part arises on the link". Its own delay was shown as 83 ms.

**Cause.** A node was blamed if its own delay was a third of the worst lag. But the own delay is a median, and the worst entry waits for many turns.

**Fix.** From 40 ms on, a third of what the hop adds to the mean is enough.

**Test.** Two cases of `TestTheWorstLagAndItsCause`.
