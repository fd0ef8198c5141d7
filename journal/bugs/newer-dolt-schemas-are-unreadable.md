# A table with a descending index or a `TIME(3)` from a newer Dolt cannot be read

- **Root:** 6
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of Dolt 2.9.1, and shown with stand-ins, at db34dfc.

**How it showed.** The table replicated, and every read of it failed.

**Cause.** An index has new fields since Dolt 2.3.3, and `TIME` keeps its precision since 2.4.0.

**Fix.** Both are read and written. See [the rest of Dolt 2.9.1](../keys-in-two-orders.md#the-rest-of-dolt-291).

**Test.** `internal/sql/table/newerdolt_test.go`, with schemas that are written as Dolt's source says. No newer Dolt was run.

**Cost.** None.
