# A token outlives its maker's password, if that changes before a follower is promoted

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 34803198. 49fb151c has it too.

**How it showed.** An admin of the users file made a token. The primary was lost, the admin got a new password, and a relay was promoted. The token still admitted a replica.

**Cause.** For a token of another primary's file, a voter took whichever password it first saw for an admin of that name. A promoted, wiped or new voter first saw the new one.

**Fix.** Such a namesake counts only while the token's primary is a voter, or if [it was recorded](token-outlives-new-password.md) then. Otherwise the digest in the token must match.

**Test.** `TestATokenEndsWithAPasswordThatChangesBeforeAFollowerIsPromoted` in `test/operations`, seen to fail without the fix.

**Cost.** If the nodes' files were made one by one, their salts differ, and such a voter refuses the token although the password is the same. Make another.
