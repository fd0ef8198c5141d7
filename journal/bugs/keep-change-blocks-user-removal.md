# A change of `keep` during a collection stops all reloading

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of what is on disk and the operator's tools, model-run, at 9cc68fa.

**How it showed.** A removed user read on for 15 s, until the pass ended.

**Cause.** The loop that takes up all files waited in `Store.Keep` for the collector's turn.

**Fix.** A task of its own applies the latest `keep`.

**Test.** `TestAChangeOfKeepDoesNotWaitForACollection` in `internal/node` tests the new task, and so was not run without
it. The steps on real processes pass now.

**Cost.** None.
