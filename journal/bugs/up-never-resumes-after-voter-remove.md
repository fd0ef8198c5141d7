# `up` waits for ever for a primary that was removed

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at feee727.

**How it showed.** After `voter remove`, a second `up` of that directory never wrote `cluster.json`.

**Cause.** It waited for every node to be ready, but for a forgotten one.

**Fix.** It also goes on without a primary that the confirmed leader does not list, and says so. It asks the other
nodes, since one that was down at its removal does not know of it.

**Test.** `TestResumingDoesNotWaitForARemovedVoter` in `test/operations/up_test.go`. Seen to fail without the fix.

**Cost.** None.
