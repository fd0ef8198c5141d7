# Two literals whose collations tie are compared, where MySQL refuses

- **Grade:** 2
- **State:** open

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** Under `utf8mb4_general_ci`, `_utf8mb4'a' = 'A'` is 1, and MySQL 9.6 gives error 1267. [The other
differences](../one-rule-of-collations.md), aggregates of literals and the variables of Dolt's procedures, were not run again.

**Cause.** The collation that is not the connection's wins, on purpose.

**Fix.** None. The error would break views for readers who are unlike their makers, and statements that work today.

**Test.** `TestLiteralsOfTwoCollationsAreAnIllegalMix` in `internal/sql/compat` is an expected failure.

**Cost.** None.
