# After a tight replica's promotion, `undo` refuses a branch that an archive has

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of archives, at 55d2a0c8.

**How it showed.** A replica with little room was promoted, and left the old commits to the relays. `undo` of a deleted branch said that a
promotion had lost its commit, though an archive answered `AS OF` that commit.

**Cause.** The archives were asked only if the primary lacked the log. This one had the log, and lacked the commit.

**Fix.** `undo.RunAsking` then makes the plan again with an archive that has the commit. If there is none, the objection stands.

**Test.** `TestAnUndoTakesFromAnArchiveACommitThatAPromotionGaveUp` in `internal/dolt/undo`, seen to fail without the fix.

**Cost.** That refusal waits up to 10 s for each archive that is silent.

**Weighed.** `undo --by` asks no archive merely to shorten its list of refs that may have a copy. That list says that it cannot tell, and
errs only by naming too many.
