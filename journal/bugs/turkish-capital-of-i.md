# `UPPER('i')` is `'I'` under `utf8mb4_turkish_ci`

- **Root:** 7
- **Grade:** 2
- **State:** partly fixed

**Found by** a model-run comparison of the collations of languages with MySQL.

**How it showed.** `UPPER('bistro')` was `'BISTRO'`, which under that collation does not even equal `'bistro'`. MySQL gives `'BİSTRO'`.

**Cause.** `UPPER` and `LOWER` take no notice of the collation.

**Fix.** Queries have the Turkish cases (`compat/turkishcases.go`), and use no index on such an expression. A table's definition
keeps the ordinary ones, since Dolt and earlier releases have those. A first try changed both, and was taken out: stored rows
under an index on `LOWER(name)` could no longer be changed or deleted, and a unique stored `UPPER` column took a second row with
the same name. Tables that 9cc68fa wrote were changed and emptied after the second.

**Test.** `TestTurkishHasTwoLettersI`, whose last cases show what is left, and `TestAnIndexOnATurkishTextsCaseChangesNoAnswer` in
`internal/sql/compat/expansions_test.go`.

**Cost.** Under these collations `WHERE LOWER(name) = ...` scans the table. A generated `UPPER(name)` may differ from a query's.

**Known issue.** In a generated column, a default, a check or an index, `UPPER('i')` is `'I'` and `LOWER('I')` is `'i'` under the
`_turkish_ci` collations too, as in Dolt. Queries and MySQL give `'İ'` and `'ı'`, so `WHERE u = UPPER(a)` misses such rows of a
column `u AS (UPPER(a))`. `REPLACE` that letter first.
