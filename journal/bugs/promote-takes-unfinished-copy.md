# `promote` takes a relay that never finished its first copy, with no `--force`

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** An emptied relay had filled in its log and not its data. Its promotion deleted 40 branches that
another relay had.

**Cause.** An unfinished copy was inferred from a ref that was lost since before the log.

**Fix.** The plan asks the store whether it has ever been whole since its last snapshot.

**Test.** `TestThePlanSaysThatAFirstCopyIsUnfinished` in `internal/primary`, seen to fail with the fix taken out. The
script that first showed it passes.

**Cost.** None.
