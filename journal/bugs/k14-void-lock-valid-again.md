# A named lock that a change of voters has voided becomes valid again

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 9cc68fa.

**How it showed.** Another primary was the first for a while. Once the old one was the first again, its holders could
write.

**Cause.** A lock was valid whenever its node was the first.

**Fix.** A voter counts its tenures as the first, and each has locks of its own. A resync also ends one.

**Test.** `TestALockStaysVoidWhenItsNodeIsFirstAgain` in `internal/sql/server/tenure_test.go`. It was seen to fail
without the fix.

**Cost.** None.
