# A bulk `UPDATE` mixes up long keys

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19.

**How it showed.** With `BIGINT UNSIGNED` keys above 2^53, `SET balance = CASE id WHEN k1 THEN 10 WHEN k2 THEN 20 END` stored 10 in all close keys. `k IN (sender, receiver)`, `NULLIF`, `BETWEEN` and rows were wrong alike.

**Cause.** The engine compares a signed with an unsigned integer as doubles. That was corrected only for `=`, `<` and their kin.

**Fix.** [One rule](../one-type-for-two-numbers.md) gives each pair one type, in every form, and in checks and formulas too.

**Test.** `TestEveryFormComparesAsMySQLsPlainComparison` in `internal/sql/compat`, and `TestWritesTellLongKeysApart`.
