# A `DELETE` counts rows that its own cascade has deleted first

- **Grade:** 2
- **State:** fixed

**Found by** a model-run generator of writes, which compared the counts of affected rows with MySQL 9.6's.

**How it showed.** In a tree with `ON DELETE CASCADE`, where 3 hangs from 2 and 2 from 1, `DELETE ... WHERE id IN (1, 2,
3)` counted 3, and MySQL counts 1. `DELETE ... ORDER BY id LIMIT 2` spent its limit on rows 1 and 2, and left row 4,
which MySQL deletes.

**Cause.** A statement reads the table as it was at its start. The editor passed over a row that was gone, and did not
say so.

**Fix.** Such a row is neither counted nor returned, and does not use up a `LIMIT` (`table/write/delete.go`). As in MySQL, a
sort applies its limit first. With several target tables all rows count; MySQL's count then depends on its plan.

**Test.** `TestADeletePassesOverRowsThatItsCascadesHaveTaken`.

**Cost.** A `DELETE ... LIMIT` looks through the foreign keys once more.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** a model-run generator of writes, which compared the counts of affected rows with MySQL 9.6's.

**How it showed.** In a tree with `ON DELETE CASCADE`, where 3 hangs from 2 and 2 from 1, `DELETE ... WHERE id IN (1, 2, 3)`
counted 3, and MySQL counts 1. `DELETE ... ORDER BY id LIMIT 2` spent its limit on rows 1 and 2, and left row 4, which
MySQL deletes. The reference listed the count as a difference, but MySQL counted such a row under no plan that was tried.

**Cause.** A statement reads the table as it was at its start. The editor passed over a row that was gone, and did not say so.

**Fix.** The editor reports whether the row was there (`table/editor.go`). One that was not is neither counted nor
returned, and does not use up a `LIMIT` (`table/delete.go`). Mending the count alone would have ended a loop too early
that deletes until it gets fewer rows than its limit.

Three cases depend on the plan in MySQL:

- A sort applies the limit first, so `ORDER BY id + 0 LIMIT 2` counts 1 and leaves row 4. That holds here too, but the
  two planners need not sort the same statements.
- A `DELETE` of a parent and its three children by a join counts 1 or 4, by the order of the join. Here it counts 4.
- In a chain of four rows with `ON DELETE SET NULL`, `DELETE ... WHERE up IS NULL` deletes all four, and with
  `ORDER BY id` only the first. Here it always deletes the first.

**Test.** `TestADeletePassesOverRowsThatItsCascadesHaveTaken` in `internal/sql/compat/affectedrows_test.go`. MySQL gives
its answers with and without `innodb_native_foreign_keys`.

**Cost.** A `DELETE ... LIMIT` looks through the foreign keys once more. It was not measured.

### Other counts that differ, and stay

`TestARowCountsAsChangedOnlyIfItReadsOtherwise` asserts the first two, and the reference lists all three.

- **NULL over NULL.** `s = CONCAT(s, VALUES(s))` counted more in MySQL. The first guess, a text cut under `IGNORE`, was
  wrong. It takes a stored NULL in a column with a default such as `'d'` or 5. Then even `s = s` counts 1 in an upsert,
  which is the count of an insert, and `UPDATE ... SET s = NULL` applies `ON UPDATE` while it counts 0. With a default of
  NULL, 0 or `''` the upsert counts 0. MySQL probably compares the bytes that lie behind the NULL.
- **Equal documents.** MySQL keeps `{"a": 1.0}` when it is given `{"a": 1}` by an upsert, or by an `UPDATE` with
  `WHERE j IS NOT NULL`. Without that condition it stores the new one. Here the given document is always stored.
- **Negative zero.** MySQL stores -0, and counts it as a change from 0. Here it is stored as 0.
