# A parameter beside an introduced literal is an illegal mix

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed d7880a28. No release had it.

**How it showed.** `? = _utf8mb4'all'` got error 1267 under `utf8mb4_general_ci`.

**Cause.** [Tied literals are refused](collations-still-differ.md), and a bound text is planned as a literal.

**Fix.** A statement with parameters settles such a tie as before.

**Test.** `TestLiteralsOfTwoCollationsAreAnIllegalMix` in `internal/sql/compat`.

**Cost.** None.
