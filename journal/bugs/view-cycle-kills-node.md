# A view that contains itself kills every node that lists the views

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a review of the code, model-run, at 9cc68fa.

**How it showed.** A view that named itself beside 300 `OR`s overflowed the stack of each node that read it or
`information_schema.views`.

**Cause.** The depth of each text was bounded, and so was the number of views, but the planner recurses through their
product.

**Fix.** Views that lie within each other share one budget of 40,000 tokens (`internal/sql/limits/views.go`). The
planner does not say when it leaves a view, so the height of the stack tells which are still open. Reading such a view
is an error, and a list of views leaves it out, as it does any other that cannot be read.

**Test.** `TestViewsWithinViewsShareOneDepth` in `internal/sql/server/depth_test.go`. It was seen to fail without the
fix, by a stack overflow.

**Cost.** Each use of a view scans its text twice more.

**Tries that failed.** A sum over all views of a statement is simpler, but one bad view would use it up for the rest of
`information_schema.columns`.
