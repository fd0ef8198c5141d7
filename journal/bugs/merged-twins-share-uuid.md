# Equal new rows merge with one UUID

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Main added `DEFAULT (UUID())` to a table without a key, and a branch's equal rows all got the same.

**Cause.** Equal rows are stored as one with a count, and were converted once.

**Fix.** Each copy is converted by itself if a default varies.

**Test.** `TestEachCopyOfANewRowGetsADefaultOfItsOwn`.

**Cost.** None is known.
