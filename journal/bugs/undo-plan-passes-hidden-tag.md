# The plan of an `undo` passes, though its branch would hide a protected tag

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run reading of the code. It was shown in a test, and not on separate processes.

**How it showed.** The plan had no objection to a write that a primary refuses.

**Cause.** It was judged by the state machine's rules alone, without those that apply where a proposal is made.

**Fix.** It is judged by both.

**Test.** `TestAPlanSaysThatABranchWouldHideAProtectedTag` in `internal/dolt/undo`. Seen to fail without the fix.

**Cost.** None.
