# Views within every limit overflow the stack, so a bot with one branch ends the primary

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** 400 views, each with 4,000 operators around the next, overflowed the stack.

**Cause.** That of [view-cycle-kills-node](view-cycle-kills-node.md).

**Fix.** The same: views within views share one budget of depth.

**Test.** `TestViewsWithinViewsShareOneDepth` in `internal/sql/server/depth_test.go`. It was seen to fail without the
fix, at its cycle, which comes first.

**Cost.** None.
