# A merge joins attributes that CREATE TABLE refuses together

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** One side gave a column `DEFAULT CURRENT_TIMESTAMP`, and the other made it `DATETIME(6)`. The dump of the result did not load. Likewise `DATE ON UPDATE`, `VARCHAR AUTO_INCREMENT` and `UNIQUE` on `JSON`.

**Cause.** Attributes were merged one by one, and only some pairs were tested.

**Fix.** The result passes the [one check of definitions](../merged-definitions.md).

**Test.** `TestChangesThatDoNotGoTogetherClash` and the random `TestAnAlteredOrMergedTableCanBeDeclared`.

**Cost.** None is known.
