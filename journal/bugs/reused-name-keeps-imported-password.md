# An imported password outlives `user remove` if the name was used before

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at feee727.

**How it showed.** `eve` was added and removed. Later she came back as an admin, by a users file and `user import`, and
was removed again at a primary whose own file lacked her. She could still log in at each node with that file, and the
next import made her an admin of the cluster again.

**Cause.** Only an account's first password can have been imported, so only its end is recorded. But the first was told
by whether any password of that name had ended before.

**Fix.** A change of password leaves the fact `properties/changed/NAME`, which goes with the account. A password that
ends without that fact is recorded. Recording every ending was left out, since daily changes would then grow the policy
without bound.

**Test.** `TestTheFirstPasswordOfEveryAccountEnds` in `internal/model/access/policy_test.go`. Seen to fail without the
fix.

**Cost.** One ref for each account whose password was changed, and one for each account that was removed, also under a
name that was used before.
