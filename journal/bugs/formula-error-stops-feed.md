# A formula that failed in the feed's time zone stopped the feed

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the change feed, at 49fb151c.

**How it showed.** A session at +09:00 added a row whose virtual `HOUR(seen) - opens` underflows in UTC. That position answered 500 for
good.

**Cause.** The feed computes virtual columns in its own session, and any error failed the page.

**Fix.** The row is listed with its stored values, `null` for that one, and the reason in `unreadable`.

**Test.** `TestTheFeedListsARowWhoseFormulaWorksOnlyInItsWritersZone`.

**Cost.** One more optional member in a row of the feed.
