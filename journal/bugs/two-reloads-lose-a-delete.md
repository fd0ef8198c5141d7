# If both sides load a table anew under other keys, a delete is lost

- **Grade:** 1
- **State:** open

**Found by** the random test of [the same steps](../merges-cross-known-steps.md), once in 4,500 histories.

**How it shows.** A branch deletes a row. Both sides then drop the table and load it again with new keys. The merge has the row, under the other side's new key.

**Cause.** The row is new in a table that each side has begun anew.

**What was tried.** [A reload on one side](reload-under-new-keys-loses-changes.md) clashes now. With two, the commits are those of a table that both sides have emptied and given
some equal rows and some of their own, which must merge (`TestARowOfATableThatBothSidesBeganAnewIsNewThoughTheOldOneHadIt`). Only a guess from the rows' values could tell the two apart,
and none was built. The random test therefore renumbers on one side only.

**Test.** `TestADeleteIsNotLostWhenBothSidesLoadUnderOtherKeys`, an expected failure.
