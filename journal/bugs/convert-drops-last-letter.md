# `CONVERT` drops the letter after one that it lacks

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run comparison with MySQL 9.6, at 10173b19, on OpenStreetMap's values.

**How it showed.** `CONVERT('Győr' USING latin1)` gave `Gy?`, and an `UPDATE` stored that.

**Cause.** The engine's encoder tries ever longer sequences for an unknown character, and at the end of a text swallows the rest.

**Fix.** `coerce.Encoded` goes by characters, and all three callers use it.

**Test.** `TestOnlyALackingCharacterBecomesAQuestionMark` in `internal/sql/compat`.
