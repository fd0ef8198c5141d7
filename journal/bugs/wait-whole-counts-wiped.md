# `wait --whole` passes for a follower that was just emptied

- **Root:** 1
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** It exited 0 while the relay had nothing.

**Cause.** A follower's last report counted at any age.

**Fix.** For `--whole`, every node's word counts only if it came during the wait.

**Test.** `TestAFollowerIsWholeOnlyOnItsWordDuringTheWait` in `internal/cli/operate`, seen to fail without the fix.

**Cost.** It takes up to a second more, and does not pass while a follower is stopped.
