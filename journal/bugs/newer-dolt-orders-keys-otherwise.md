# An index of Dolt 2.7.8 or later gives wrong rows

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** a model's reading of Dolt 2.9.1, and shown with a stand-in for its order, at db34dfc.

**How it showed.** Of 5,000 names, 50 had U+200C. Lookups missed 49 of those, and 180 of the others.

**Cause.** Newer Dolt passes over such characters in keys, and nothing in the data says so.

**Fix.** [Keys in two orders](../keys-in-two-orders.md).

**Test.** `TestTreesInAnotherOrderAnswerAsOursDo` and its neighbours in `internal/sql/table/otherorders_test.go`. All twelve
of its cases were seen to fail without the fix. They use a stand-in, and no newer Dolt was run.

**Cost.** The first search of an index under such a collation [reads all of it](upgraded-dolt-misplaces-keys.md), once on each node.
