# `UPPER` turns Georgian into letters that no collation knows

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19, on Natural Earth's names.

**How it showed.** `name = UPPER('თბილისი')` found nothing under `utf8mb4_0900_ai_ci`.

**Cause.** Go's tables are of today's Unicode. MySQL's are those of each collation: 9.0, 5.2 or about 3.0.

**Fix.** A letter changes only if its collation knows both cases. The table for the older collations comes from asking MySQL for every character below U+1F000.

**Test.** `TestACollationPairsOnlyTheLettersThatItKnows` in `internal/sql/compat`.

**Formulas keep today's letters,** since Dolt computes them so, and keys are stored by them. With that alone, `WHERE UPPER(name) = UPPER(?)` would have begun to miss
the rows of an index on `UPPER(name)`, and so would a stored column. Keeping the index from such searches would not have helped the column. So a statement that reads a table with
such a formula uses the formula's letters, as it did before. For that table `UPPER` still differs from MySQL's.
