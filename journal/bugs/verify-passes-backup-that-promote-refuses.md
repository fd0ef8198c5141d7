# `verify` passes a backup that `promote` refuses

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at db34dfc.

**How it showed.** The copy of a backup lacked the last byte of its log. `verify --data` called it whole, and `promote` refused it.

**Cause.** Each command had its own checks. `verify` read the log only up to the last entry, and a note came after that. Nor did it
report a damaged Raft log, or data that was set aside.

**Fix.** `node.Promotion.Flaw` says what is wrong with a node's own data. `promote` objects by it, and `verify --data` makes the same plan
and reports it. Every `verify` also checks the files' lengths.

**Test.** `TestVerifyAndPromoteAgreeOnABackup` in `test/operations`, which cuts each file in turn, seen to fail without the fix.

**Cost.** None.
