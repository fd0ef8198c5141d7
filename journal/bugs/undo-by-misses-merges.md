# `undo --by` is silent about a bad branch that was merged

- **Root:** 11
- **Grade:** 2
- **State:** fixed

**Found by** a model-run trial of the runbook, before the command was released.

**How it showed.** Somebody merged a bot's branch into `main`. The undo took that branch back and listed nothing, while `main`
kept the bad rows. An annotated tag was missed too.

**Cause.** It looked only for a ref that was pointed at the very commit.

**Fix.** Each ref that others changed is asked whether it descends from the user's first commit on any ref. That is one lookup
in a closure for each pair. Following parents from entry to entry was not built, since it reads every commit of all users.

**Left.** A squash or a cherry-pick has no such ancestor. A merge of pushed commits is missed unless their committer is the login.

**Test.** `TestAnUndoOfOneUserListsWhatOthersMergedOrTagged` in `test/operations`.
