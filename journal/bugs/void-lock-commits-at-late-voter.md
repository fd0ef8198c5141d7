# After a change of voters a named lock has two holders, and the old one can commit

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** a model-run reading of the code, and then a script on real processes, at 66ac8b7.

**How it showed.** A holder's `COMMIT` succeeded on a paused voter after another had become the first. A waiter there
then got the lock too.

**Cause.** The voter asked its own list of members, which was behind.

**Fix.** A holder's write first waits until its voter has caught up, and so does a waiter that is woken. A write that
had passed that point before the change was made still lands.

**Test.** `TestAHolderCannotCommitAtAVoterThatIsBehindOnItsDeposal` in `internal/sql/server/tenure_test.go`. It was seen
to fail without the fix.

**Cost.** One more round trip for each write by a lock's holder.
