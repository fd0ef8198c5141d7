# A wider column stranded every branch that had edited its table

- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of merges, at db34dfc.

**How it showed.** After main gave an `ENUM` a member, or made an `INT` a `BIGINT`, no such branch could merge, not even after the same
change.

**Cause.** Only types that store the same bytes counted as convertible.

**Fix.** Any type that has all the old one's values does, and rows are converted by the code of `ALTER TABLE`.

**Test.** `TestAMigrationMergesWhetherOneSideRanItOrBoth`.

**Cost.** None.
