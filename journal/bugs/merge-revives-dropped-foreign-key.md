# A merge silently brings back a dropped foreign key, whose cascade then deletes rows

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at a5b1b4fe. 49fb151c has it too.

**How it showed.** One branch dropped the unnamed key `orders_ibfk_1`, and the other renamed `orders` to `sales`. The merge passed in both directions and kept
`sales_ibfk_1`. With `ON DELETE CASCADE`, the next delete of a user deleted that user's orders. It also happens if both sides rename the table alike and one
drops the key. A key with a given name clashes, as it should.

**Cause.** The rename renames the key too, and no entry of `keyLikenesses` (`table/merge/keynames.go`) paired it with the base's key.
So it counted as dropped on both sides and as added on one. So did a key called `orders_ibfk_user`, which a rename changes as well.

**Fix.** Keys are paired under the names that the lineage gives their tables and columns in the base. The drop then clashes, as for a key with a
given name. Checks and indexes keep their names in a rename, and merge with their table's schema, so they have no such fault.

**Test.** `TestAKeyThatItsTablesRenameHasRenamedClashesWithItsDrop` in `internal/sql/server`, seen to fail without the fix.

**Cost.** Such a merge is refused until the other side drops the key too.
