# `information_schema` gives a `TEXT` a quarter of its length

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** `character_maximum_length` is 16383, and in MySQL 65535.

**Cause.** The engine divides the bytes by the widest character.

**Fix.** Not tried yet. `character_octet_length` is right.

**Test.** The expected failure in `TestSmallDifferencesFromMySQL`, in `internal/sql/compat`.
