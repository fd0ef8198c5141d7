# Two literals whose collations tie are compared, where MySQL refuses

- **Grade:** 2
- **State:** fixed

**Found by** a model-run reading of what the journal and the documents admit, at 49fb151c.

**How it showed.** Under `utf8mb4_general_ci`, `_utf8mb4'a' = 'A'` was 1, and MySQL 9.6 gives error 1267.

**Cause.** The collation that is not the connection's won, so that a view would work for readers who are unlike its maker.

**Fix.** Such a tie is an illegal mix, unless the statement has parameters or reads a view. There the error would break every older view, whose maker's
collation was not recorded. [An aggregate of literals](../one-rule-of-collations.md) has no single rank in MySQL to follow.

**Test.** `TestLiteralsOfTwoCollationsAreAnIllegalMix` in `internal/sql/compat`.

**Cost.** Such a statement needs a `COLLATE`, as in MySQL.
