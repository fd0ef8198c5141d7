# A merge silently brings back a dropped foreign key, whose cascade then deletes rows

- **Grade:** 1
- **State:** open

**Found by** an independent, model-run test of merges, at a5b1b4fe. 49fb151c has it too.

**How it showed.** One branch dropped the unnamed key `orders_ibfk_1`, and the other renamed `orders` to `sales`. The merge passed in both directions and kept
`sales_ibfk_1`. With `ON DELETE CASCADE`, the next delete of a user deleted that user's orders. It also happens if both sides rename the table alike and one
drops the key. A key with a given name clashes, as it should.

**Cause.** From reading the code: the rename renames the key too, and no entry of `keyLikenesses` (`table/mergekeynames.go`) pairs it with the base's key.
So it counts as dropped on both sides and as added on one.

**Fix.** None was tried.

**Test.** The expected failure `TestADroppedUnnamedKeyDeletesNoRowAfterAMergeWithARenameOfItsTable`.
