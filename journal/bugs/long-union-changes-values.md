# A query of a `UNION` is converted in steps, so 8080 beside a decimal and a text becomes `8080.00`

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at a3a30bb0.

**How it showed.** A union of 18 queries with a text in the first stored `'8080.00'`, and a `BIGINT` as
`'9.007199254740992e15'`. No release had that. Three queries with the text in the last gave the same before.

**Cause.** Each two sides were given a common type of their own. A long run is regrouped, so numbers met each other
before they met the text.

**Fix.** The queries of nested unions are converted once, to the type of all (`partOfUnion` in `setoptypes.go`). As in
MySQL, a part that sorts, limits or alone drops repeats keeps its own types.

**Test.** `TestEachQueryOfAUnionIsConvertedOnceToTheTypeOfAll` in `internal/sql/compat/setoptypes_test.go`.

**Cost.** None.
