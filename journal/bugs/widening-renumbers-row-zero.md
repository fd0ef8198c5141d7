# Widening an AUTO_INCREMENT key gives the row with key 0 another key

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** The row with key 0 had key 3 afterwards.

**Cause.** A rewrite numbered the rows whenever the new column was `AUTO_INCREMENT`.

**Fix.** Only a column that becomes so is numbered.

**Test.** `TestAKeyOfZeroSurvivesAnAlter` in `internal/sql/compat/altertable_test.go`. The test as a whole was seen to
fail on the code of 9cc68fa.

**Cost.** None.
