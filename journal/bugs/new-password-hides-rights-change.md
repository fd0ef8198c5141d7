# A new password hides earlier changes of grants from the feed

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core, at 49fb151c.

**How it showed.** A consumer lagged while its user got a grant, and then a new password. It saw no `rights_changed`, so its copy lacked the
new branch's earlier rows.

**Cause.** The mark was left out up to the position of the account, which is that of its present password.

**Fix.** It is left out only at that position.

**Test.** `TestANewPasswordHidesNoEarlierChangeOfGrants` in `test/operations`, seen to fail on 49fb151c.

**Cost.** After a new password, the entry that added the user is marked too.
