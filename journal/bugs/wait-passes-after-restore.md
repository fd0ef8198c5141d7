# After a restore, `wait --whole` passes with "0 of 0" while no follower has the data

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to promotion and storage, as a lead.

**How it showed.** A relay's backup was restored on the primary with all followers stopped. `wait --whole` exited with 0
before any had started.

**Cause.** A follower's data has no roster, and `promote` enrolled only the followers that answered.

**Fix.** It enrols every follower of `--dir`, and the runbook's restore gives `--dir`. Without it the cluster knows a
follower only once that has joined.

**Test.** `TestWaitCountsTheFollowersThatWereDownDuringARestore` in `test/operations`, seen to fail without the fix.

**Cost.** A follower that is gone for good holds the log until it is forgotten or its hold ends, as it did before the
promotion.
