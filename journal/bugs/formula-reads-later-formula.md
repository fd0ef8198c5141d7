# A generated column may read itself, or a later generated one

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** 10,000 generated `ALTER TABLE` statements beside MySQL 9.6.

**How it showed.** `MODIFY c INT AS (c) STORED` set every value to NULL. A generated column that was moved before the
one that it reads kept its old value in an `UPDATE`. `ON UPDATE CASCADE` into a generated column left orphans.

**Cause.** Nothing refused these definitions.

**Fix.** They get MySQL's errors 3107, 3767 and 3104, by the table that the last clause leaves.
A table that is out of order already can still be altered, and so
mended.

**Test.** `TestAComputedColumnReadsOnlyThoseBeforeIt` and `TestAForeignKeySetsNoGeneratedColumn` in
`internal/sql/compat/alterdependents_test.go`.

**Cost.** None.
