# `COUNT(1)` cannot be selected twice

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** `SELECT COUNT(1), COUNT(1) AS n` gets error 1054.

**Cause.** The engine makes an alias of the first one's text, and takes the second, which it has computed already, for a use of that alias.

**Fix.** Not tried yet. Give the first an alias, or say `COUNT(*)`.

**Test.** The expected failure in `TestSmallDifferencesFromMySQL`, in `internal/sql/compat`.
