# A voter that sits out waits a minute for a snapshot that would fit by now

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading, after a voter had been seen to report no space for a minute.

**How it showed.** Only in a unit test. With real processes a small disk recovered in 8 to 21 s, with or without the fix.

**Cause.** After a snapshot that could not have fitted, a voter rests for at least a minute, or until it would fit. The loop that asks
for the next snapshot went by the time alone.

**Fix.** Both go by one rule.

**Test.** `TestAVoterThatSitsOutTriesASnapshotAsSoonAsItWouldFit` in `internal/primary`, seen to fail with the old rule.

**Cost.** None.
