# A write of 32 rows or more computes a generated column by the connection's collation

- **Root:** 7
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, before any release. It compared each expression with its clone, node by node.

**How it showed.** With `c AS (lower(d) = upper(d)) STORED` and a `DOUBLE` of 1e30, one row stored 0, and each of 49 rows in one
`INSERT` stored 1. The connection had `utf8mb4_general_ci`. Defaults did the same. Some 900 random long writes had shown nothing.

**Cause.** Each [sketcher](../sketches-on-idle-cores.md) has a clone of the table's expressions. A clone is built anew from its
leaves, and that was done in the statement's context. So a text made of a number took the connection's collation, and corrections
that spare definitions applied.

**Fix.** They are cloned in the context for definitions, in which they were built (`table/write/formulas.go`).

**Test.** `TestALongWriteComputesColumnsAsTheyAreDefined` in `internal/sql/engine`, which fails without the fix.

**Cost.** None.
