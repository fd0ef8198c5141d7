# Each insert reads a whole unique index on a digest, or on a mark for soft deletes

- **Grade:** 3
- **State:** fixed, and never released

**Found by** an independent, model-run test of clients and SQL, on the fixes that followed 49fb151c.

**How it showed.** Under `UNIQUE ((SHA2(url, 256)))` or `(url, (IF(deleted, NULL, 'x')))`, an insert took 70 ms beside 100,000 rows, and 1
ms at 49fb151c. With a prefix in the same key, every insert got error 1235.

**Cause.** [The fix for equal texts in a unique key](unique-text-takes-twins.md) scans wherever the hidden column of an expression has
another collation than a query would use.

**Fix.** An expression whose results have one spelling each, as a digest, a constant or a date has, needs no collation. That holds for old
tables too.

**Test.** `TestAUniqueKeyOnAComputedTextWithOneSpellingIsSought` in `internal/sql/server`.

**Cost.** None.
