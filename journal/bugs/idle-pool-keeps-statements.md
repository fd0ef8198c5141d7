# Idle connections keep their last statements

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 49fb151c.

**How it showed.** A pool of 100 connections saved documents of 2 MB in turn, until every such write got error 3170.

**Cause.** A session kept the text and the tree until its next statement.

**Fix.** It drops them when it comes to rest.

**Test.** `TestAnIdleConnectionKeepsNothingOfItsLastStatement` in `internal/sql/server`, seen to fail without the fix.

**Cost.** None.
