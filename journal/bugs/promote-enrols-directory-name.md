# `promote --dir` enrols a stopped node under the name of its directory

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of promotions, at 55d2a0c8. 49fb151c has it too.

**How it showed.** A replica had joined as `web.abcd1234` in `cluster/web`, and had left. After a promotion the roster had a follower `web`,
which held the floor and failed every `wait` until it was forgotten.

**Cause.** The survey named a node that did not answer by its directory.

**Fix.** It takes the name from the node's file, and also whether that serves without proof, so that `wait` goes on counting such a replica.

**Test.** `TestANodeThatIsDownHasTheNameInItsFile` in `internal/cli/operate`, seen to fail without the fix.

**Cost.** None.
