# `UPPER('i')` is `'I'` under `utf8mb4_turkish_ci`

- **Root:** 7
- **Grade:** 2
- **State:** open

**Found by** a model-run comparison of the collations of languages with MySQL.

**How it showed.** `UPPER('bistro')` was `'BISTRO'`, which under that collation does not even equal `'bistro'`. MySQL gives `'BİSTRO'`.

**Cause.** `UPPER` and `LOWER` take no notice of the collation.

**Fix.** None. The Turkish cases were built, and taken out, since Dolt and earlier releases have the ordinary ones. Stored rows under an index
on `LOWER(name)` could no longer be changed or deleted, and a unique stored `UPPER` column took a second row with the same name.

**Test.** `TestTurkishHasTwoLettersI` in `internal/sql/compat/expansions_test.go`, an expected failure.

**Cost.** None.

**Known issue.** Under the `_turkish_ci` collations, `UPPER('i')` is `'I'` and `LOWER('I')` is `'i'`, where MySQL gives `'İ'` and `'ı'`. `REPLACE`
that letter first.
