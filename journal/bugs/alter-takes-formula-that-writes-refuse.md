# `ALTER TABLE` computes a formula over values for which a write is refused

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** `ADD g INT AS (v + 0) STORED` stores 12 for `'12A'`. MySQL refuses it with error 1292, as an `INSERT` of that row is refused here.

**Cause.** Warnings fail only the statements that change rows.

**Fix.** Not tried yet.

**Test.** The expected failure in `TestSmallDifferencesFromMySQL`, in `internal/sql/compat`.
