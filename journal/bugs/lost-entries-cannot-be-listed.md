# The command that `promote` gives for listing the lost entries is refused

- **Root:** 2
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 9cc68fa.

**How it showed.** Every survivor was stale, and refused `relaychain log`.

**Cause.** The feed needs a proof, which no survivor can have then.

**Fix.** The plan says to set `serve_without_proof` on that follower first, which it takes up while it runs. The advice
for a node at a fork is to move its directory aside, which needs no `seed`.

**Test.** `TestThePlanSaysHowToListTheLostEntries` in `test/operations` follows the advice. The script that first showed
it passes only because it finds no command in backquotes, so the Go test stands in for it.

**Cost.** None.
