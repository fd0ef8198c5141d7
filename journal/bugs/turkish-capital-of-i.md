# `UPPER('i')` is `'I'` under `utf8mb4_turkish_ci`

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run comparison of the collations of languages with MySQL.

**How it showed.** `UPPER('bistro')` was `'BISTRO'`, which under that collation does not even equal `'bistro'`. MySQL gives `'BİSTRO'`.

**Cause.** `UPPER` and `LOWER` took no notice of the collation.

**Fix.** They have the Turkish cases under the `_turkish_ci` collations, and as in MySQL not under the `tr_0900` ones
(`compat/textfunctions.go`).

**Test.** `TestTurkishHasTwoLettersI` in `internal/sql/compat/expansions_test.go`.

**Cost.** Dolt has the ordinary cases. So an index on a virtual column that is computed from such a text is no longer searched, and a write of a
row whose key Dolt would compute otherwise is refused until that index is dropped.
