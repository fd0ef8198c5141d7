# `promote` takes a running replica for dead if its HTTP connections are all in use

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the journal's leads, at c362d648. 9cc68fa has it too.

**How it showed.** Clients held 2,000 connections to the only replica that had 20 confirmed rows. A relay that lacked them was promoted with
no `--force`.

**Cause.** The question waited in the kernel's backlog, and [any timeout counted as death](promote-takes-wrong-port-for-dead.md).

**Fix.** A node is down only if nothing takes the connection. One whose backlog is full too still looks like a dead machine, and the plan
lists it as silent.

**Test.** `TestANodeThatTakesTheConnectionAndIsTooBusyToAnswerMayBeRunning` in `internal/cli/operate`, seen to fail without the fix. The
script passes.

**Cost.** A node that is paused or hung must be killed before a promotion, or needs `--force`.
