# A stuck consumer of the feed used up its replica's hold

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of retention, at 49fb151c.

**How it showed.** With a hold of 30 s, a consumer asked for one event for 25 s. The replica was then away for 12 s, and
was resynced.

**Cause.** A member had one position and one timer, for itself and for its readers.

**Fix.** While a reader keeps the reported position down, the roster also has the member's own position, with a timer of
its own. Reports already carried it.

**Test.** `TestAStuckReaderUsesNoneOfItsNodesHold` in `internal/replication/roster`.

**Cost.** Two optional fields in the roster. A voter of an earlier release ignores them, and prunes as it did.
