# A users file with the same size and time is not taken up

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of operations, at 49fb151c.

**How it showed.** A file with a new password was deployed with a fixed time. The old password went on working.

**Cause.** A file's version was its time and its size.

**Fix.** It is its time and a digest of its content, for all files that a node watches.

**Test.** `TestAFileOfTheSameSizeAndTimeHasAnotherStamp` in `internal/node`.

**Cost.** Up to seven small files are read each second.
