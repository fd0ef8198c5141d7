# `UPPER('i')` is `'I'` under `utf8mb4_turkish_ci`

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of the collations of languages with MySQL.

**How it showed.** `UPPER('bistro')` was `'BISTRO'`, which under that collation does not even equal `'bistro'`. MySQL gives `'BİSTRO'`.

**Cause.** `UPPER` and `LOWER` take no notice of the collation.

**Fix.** Queries have the Turkish cases (`compat/functions/lettercases.go`), and use no index on such an expression. A table's
definition keeps the ordinary ones, since Dolt and earlier releases have those. A first try changed both, and was taken out: stored rows
under an index on `LOWER(name)` could no longer be changed or deleted, and a unique stored `UPPER` column took a second row with
the same name.

So a new formula, default, check or index with `UPPER` or `LOWER` of such a text is refused, and so is an `ALTER` that makes its
column Turkish (`table/formulacollations.go`). The error gives a spelling that stores the right letters. A table that has one
already can be written and altered as before.

**Test.** `TestTurkishHasTwoLettersI` and `TestADefinitionThatAQueryWouldComputeOtherwiseIsRefused` in `internal/sql/compat`;
`TestAnIndexOnATurkishTextsCaseChangesNoAnswer` in `internal/sql/table`, for a table from before.

**Cost.** Under these collations `WHERE LOWER(name) = ...` scans the table. In a table from Dolt or an earlier release, a generated
`UPPER(name)` still differs from a query's, and the table's dump needs the other spelling.
