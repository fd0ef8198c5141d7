# A removed admin lists the present users and tokens at an emptied primary

- **Root:** 3
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](removed-admin-acts-at-emptied-voter.md), at a1fe782.

**How it showed.** `user list` and `token --list` that were under way when the copy ended showed names and IDs from
after the removal.

**Cause.** They waited for the node to catch up, and did not look at the rights again.

**Fix.** Every document looks at them again before it is sent.

**Test.** `TestAUserWhoIsRemovedWhileADocumentIsAwaitedDoesNotGetIt` in `internal/node/httpapi`. The script passes.

**Cost.** None.
