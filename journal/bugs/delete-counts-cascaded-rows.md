# A `DELETE` counts rows that its own cascade has deleted first

- **Grade:** 2
- **State:** fixed

**Found by** a model-run generator of writes, which compared the counts of affected rows with MySQL 9.6's.

**How it showed.** In a tree with `ON DELETE CASCADE`, where 3 hangs from 2 and 2 from 1, `DELETE ... WHERE id IN (1, 2,
3)` counted 3, and MySQL counts 1. `DELETE ... ORDER BY id LIMIT 2` spent its limit on rows 1 and 2, and left row 4,
which MySQL deletes.

**Cause.** A statement reads the table as it was at its start. The editor passed over a row that was gone, and did not
say so.

**Fix.** Such a row is neither counted nor returned, and does not use up a `LIMIT` (`table/delete.go`). As in MySQL, a
sort applies its limit first. With several target tables all rows count; MySQL's count then depends on its plan.

**Test.** `TestADeletePassesOverRowsThatItsCascadesHaveTaken`.

**Cost.** A `DELETE ... LIMIT` looks through the foreign keys once more.
