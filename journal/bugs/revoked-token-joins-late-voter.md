# A revoked token joins through a primary that has just restarted

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** A `join` that waited at a restarted primary was admitted.

**Cause.** The token was checked against the old list, before the wait for a leader.

**Fix.** It is checked last, after a read barrier.

**Test.** `TestAVoterThatIsBehindHeedsNoRemovedAdminAndNoRevokedToken` in `test/operations/decisions_test.go`. It fails
on the program of 9cc68fa.

**Cost.** None.
