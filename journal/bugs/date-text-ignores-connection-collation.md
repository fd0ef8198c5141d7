# `DATE_FORMAT`, `MONTHNAME` and `DAYNAME` ignore the connection's collation

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** generated SQL against MySQL, seed 7056.

**How it showed.** Under `SET NAMES utf8mb4 COLLATE utf8mb4_general_ci`, `MONTHNAME(d) = 'january'` was false.

**Cause.** Their results had the server's default collation.

**Fix.** They have the connection's, as do those of `TIME_FORMAT` and `FROM_UNIXTIME`.

**Test.** `TestATextMadeOfADateHasTheConnectionsCollation` in `internal/sql/compat/rarevalues_test.go`.

**Cost.** None.
