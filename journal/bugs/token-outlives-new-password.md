# A token outlives its maker's password, if that changes in a restart

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 49fb151c.

**How it showed.** An admin of the primaries' files made a token at a primary that was later removed. The others got a new password while
stopped, and the token still admitted a replica.

**Cause.** Each other primary remembered the password of its own namesake only in memory.

**Fix.** It saves that digest in `TOKEN-MAKERS`, in its data directory.

**Test.** `TestATokenEndsWithAPasswordThatChangesWhileThePrimariesAreStopped` in `test/operations`, seen to fail on 49fb151c.

**Cost.** One small file.

**Weighed, or tried and failed.** Demanding the recorded digest would end a token with its primary wherever the files were made one by one,
since their salts differ. Ending tokens when a primary leaves would miss one that is merely down.
