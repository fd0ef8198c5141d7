# After an election, no replica can join with a token that names only a relay which is down

- **Grade:** 3
- **State:** fixed

**Found by** the project's storm of rare operations, once it no longer forced its token at the first try. The code is that of 49fb151c.

**How it showed.** `token` and `join` failed for two minutes with "the address of relay-1 is not known until it has reported".

**Cause.** The roster has each relay's address for this case. But a new leader inherits a short note on each member that was silent, and
preferred that note, which has no address. It had no saved position either, so the relay seemed not to know of a first token.

**Fix.** Both come from the roster for every member that has not reported to this leader.

**Test.** `TestANewLeaderKnowsTheAddressOfARelayThatItHasNotHeard` in `internal/replication/roster`, and `TestEachRareOperation`.

**Cost.** None.
