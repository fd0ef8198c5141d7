# An expression's type depends on the statement around it

- **Grade:** 2
- **State:** open

**Found by** a model-run comparison with MySQL 9.6.

**How it showed.** The text of a `FLOAT(M,D)` makes a `CONCAT` heed case. `NOW(3)` can
have six digits outside a plain query.

**Cause.** Types are derived by several passes, of which some come too late or miss some nodes.

**Fix.** None yet. One pass should derive all of them.

**Test.** An expected failure in `TestRareExpressionsAnswerAsInMySQL` in `internal/sql/compat`.

**Cost.** None.
