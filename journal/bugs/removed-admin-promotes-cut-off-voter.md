# A removed, imported admin promotes a primary that is cut off

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** a reading of [an earlier fix](removed-admin-acts-at-emptied-voter.md), and then repeated on the program at 41a8bc7.

**How it showed.** An admin of the users file was imported, and removed while one primary was away. That primary came
back without reaching the others, and took the admin's `promote --yes --force`. When they met, the working group
stopped, and the new epoch had neither the removal nor the write after it.

**Cause.** Without a leader, a primary took `promote` from any account of its own file, also one that the cluster can end.

**Fix.** An imported account gets only the plan there. An account that the node has not seen imported is its own, and ends
only when it is taken out of the file.

**Test.** `TestACutOffVoterIsNotPromotedByAnAccountThatTheClusterCanEnd` in `test/operations/decisions_test.go`. Seen to
fail without the fix.

**Cost.** Without a majority, `promote --node --yes` needs an account that was never imported. `promote --config` needs none.
