# A follower that copies afresh after damage cannot borrow an upstream

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the runbook's steps in random order, at 55d2a0c8. 49fb151c has it too.

**How it showed.** A replica's only listed relay was down. It found damage, set its data aside, and stayed `joining` until that relay
returned, though the primary and another relay were in reach.

**Cause.** The list of relays and voters was only a note of the store, and went with it.

**Fix.** The follower also keeps the list in the file `DISTRIBUTORS`, and reads that from the damaged data. A digest ties it to the
node's name, address and directory, so that a copy on trial cannot find the living cluster by it.

**Test.** `TestADamagedFollowerBorrowsAnUpstreamToCopyAfresh` and `TestOnlyItsSaverTakesTheListFromDamagedData`.

**Cost.** One small file, which is written and synced at each start and when the list changes.

**Tried and failed.** Handing the list from one opening of the store to the next was not built: damage that is found at a start has no
earlier opening.
