# After a restore, `AS OF` and `seed --at` a time in the lost stretch give the older state

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of backups, at 49fb151c.

**How it showed.** Reads had shown a row at that time. After the restore both gave the state without it, and no error.

**Cause.** The log knew which positions were lost, and not which times.

**Fix.** A seed notes until when it had all that reads showed. After a restore, or if a survivor has more, the epoch's first entry
records the stretch from then on, in its margin. A time in it is refused, also by `undo`, with the last position that was kept. A
promotion that knows of no loss records none, so its history counts as the true one.

**Test.** `test/operations/loststretch_test.go`, seen to fail without the fix.

**Cost.** A seed waits up to 1 s for a proof. After the restore of a plain copy or of an earlier release's seed, the stretch
begins at its last entry. Earlier promotions have no such record.

**Tried and failed.** Refusing the quiet time before every promotion was weighed. It would refuse `AS OF` and `undo --to` the
moment before an ordinary failure.
