# A relay that has served from a seed is promoted as if it were a backup

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 49fb151c.

**How it showed.** A relay started from a seed, served, and took no entry. Its promotion asked for no joined replica,
and lost a confirmed row that one had.

**Cause.** Only the next entry ended a seed's mark.

**Fix.** A follower's first proof ends it too.

**Test.** `TestARelayThatHasServedFromASeedIsNotPromotedAsABackup` in `test/operations`.

**Cost.** One sync at that proof.
