# Commits are refused past 1,024 shipments, where the manual promises loads by hash

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of large commits, at 9cc68fa.

**How it showed.** At over 80 big commits a second, 1,415 of 2,500 were refused.

**Cause.** A voter at its limit refused the announcement, and the writer then had no majority.

**Fix.** The writer asks such a voter to load the commit by hash.

**Test.** `TestABigCommitIsTakenByHashBeyondTheLimitOfShipments` in `internal/primary/progress_test.go`, seen to fail
without the fix.

**Cost.** None.
