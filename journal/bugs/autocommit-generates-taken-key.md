# An autocommit `INSERT` generates a key that another branch had been given before

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fix for [open transactions](open-transaction-generates-taken-key.md). 49fb151c does not have it.

**How it showed.** Keys 6 and 7 were confirmed on a branch at the leader. An `INSERT` at a primary 40 ms away then generated 6, and the merge was refused.

**Cause.** The statement drew its value on an early view that lacked those keys. It ran again on a later one, but with the same value.

**Fix.** A run whose early view was behind gives up its values (`Tx.ForgetEarly`). So that few are wasted, a voter that does not lead confirms its
view before it draws.

**Test.** `TestAStatementOnAViewThatWasBehindPassesOverTheKeysThatItLacked`.

**Cost.** At a distant voter that does not lead, a statement that generates keys takes one more round trip to the leader.
