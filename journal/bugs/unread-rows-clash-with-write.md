# A write that takes the first rows of a table clashes with any insert at its far end

- **Root:** 5
- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of a fix, and a comparison with 9cc68fa.

**How it showed.** A transaction with `INSERT ... SELECT ... LIMIT 2` got 1213 for a far row. It came with the fix of
`k2-insert-if-absent`, and was never released.

**Cause.** A read went into the footprint with its whole range.

**Fix.** A writer's read of one range counts as far as its cursor has got. A plan that reads a whole table still depends
on all of it.

**Test.** "a write depends on a range only as far as it has read it" in `internal/sql/server/testdata/protection.txt`.
It was seen to fail without the fix.

**Cost.** None.
