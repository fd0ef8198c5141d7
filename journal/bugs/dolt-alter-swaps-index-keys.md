# After an ALTER in Dolt, an index gave the primary key's values swapped

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of clients and connectors, at 49fb151c.

**How it showed.** A table had `PRIMARY KEY (y, x)` over the columns `x, y`. Once Dolt had renamed another column,
searches by a secondary index gave, and deleted, other rows.

**Cause.** We took an index's fields from a list in the schema that Dolt writes and never reads. Some of its `ALTER`s
write that list in the order of the columns, and leave the tree alone.

**Fix.** The fields are derived as Dolt derives them, and schemas that differ only in that list have one ID. Earlier
releases wrote swapped entries under such a schema, and any later `ALTER` removes the sign. So every index that ends
with key columns out of their order is [compared with its rows](index-compared-by-count.md), and refused by name if it
disagrees. It must then be dropped and made again. The other list that Dolt never reads, that of a row's values, is
written from the columns in their order, which is how Dolt reads rows.

**Test.** `keysuffix_test.go` in `internal/sql/table`, which has a seeded comparison with the unaltered table.

**Cost.** The first use of such an index after a start reads all of it, and all rows.
