# A join of two one-row tables is planned for ever, and holds a core until the node is restarted

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** `moves` has `KEY (source, good)`. Run `SELECT m.id FROM moves m JOIN goods g ON g.id = m.good WHERE
m.target = 1 AND m.source = m.target`. No answer. One core stays at 100% after the client has left and after KILL
(watched for 69 s). It is only planning, so a reader can do it. Each retry should take another core. With `m.source = 1`
in place of `m.source = m.target` it answers at once.

**Cause.** At 9cc68fa: go-mysql-server: the loop at sql/analyzer/indexed_joins.go:1539 does not advance when a leading
index column is constant only through another column, and so has no filter of its own.

**Fix.** The engine's search for join orders is off. [Our own planner](../our-own-join-planner.md) takes a bounded
number of steps.

**Test.** `TestAJoinOnAColumnThatIsConstantThroughAnotherIsPlanned` in `internal/sql/compat/planner_test.go`. It was not
run without the fix, where it would not end. The bug's script was.

**Cost.** That of the planner.
