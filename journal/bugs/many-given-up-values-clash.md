# A transaction that gives up very many values of a unique `TEXT` clashes with unrelated inserts

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fix for unique values that were held twice](unique-value-held-twice.md).

**How it showed.** A transaction inserted 20,000 rows into a table with a unique key on a whole `TEXT`, and then changed their values, or rolled back to a savepoint.
Another inserted 200 other values. The first got error 1213. With 9,000 rows, or with a `VARCHAR`, it committed. Nothing is lost.

**Cause.** The values that it gave up are in its footprint, by their digests. A footprint of over 16,384 ranges joins neighbours, and digests have no order,
so the joined ranges cover values that have nothing to do with them.

**Fix.** In a footprint the digest follows the first 112 bytes of the value's sort key. Joined ranges then cover only values that lie between, as they do for a `VARCHAR`.
A set of digests beside the ranges was not built: it needs a bound too, and past that it would have the same fault.

**Test.** `TestManyValuesThatWereGivenUpClashWithNoOthers`.

**Cost.** Such a range takes up to 256 bytes, where it took 32.
