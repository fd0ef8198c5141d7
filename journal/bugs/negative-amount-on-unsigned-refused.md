# From mysql2, a negative amount beside an `UNSIGNED` column gets error 1690

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at cb104de. It came with an earlier fix, and is in no release.

**How it showed.** `SET n = GREATEST(n + ?, 0)` with -2 failed. MySQL and 9cc68fa run it.

**Cause.** Every parameter among integers was described as signed, so the driver sent -2 as an integer, and the sum was unsigned.

**Fix.** Beside an unsigned column it is described as unsigned. The driver then sends a negative value as a `DOUBLE`.

**Test.** `TestAParameterBesideAnUnsignedColumnIsDescribedAsUnsigned` in `internal/sql/server`, seen to fail without the fix.

**Cost.** None.
