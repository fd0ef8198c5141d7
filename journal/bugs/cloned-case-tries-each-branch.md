# In a long write, a `CASE` over keys tries each branch again

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run reading and test, before any release.

**How it showed.** `SET v = CASE id WHEN ... END` for 400 rows, as ORMs write it, took 52 ms. At 62e3f35c it took 16. These are rough.

**Cause.** Such a `CASE` looks its branch up, but its clone for a [sketcher](../sketches-on-idle-cores.md) was the engine's plain one.

**Fix.** It lists its branches again when it is rebuilt (`compat/execution/caselist.go`).

**Test.** `TestTheCloneOfALongCaseLooksItsBranchUpToo`, which fails without the fix.

**Cost.** Each sketcher builds a map of the branches.
