# The engine's suite runs under another `sql_mode`, and the simulator's seeds do not replay

- **Root:** 11
- **Grade:** 3
- **State:** open

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** The first has hidden one wrong answer. A seed that fails in the simulator may pass when it is run again.

**Cause.** The suite's expected answers assume the engine's own mode. The simulator runs the real follower, whose goroutines it
does not order.

**Fix.** None yet.

**Test.** None: a seed that does not replay cannot be shown to fail every time.

**Cost.** None.

**Known issue.** The engine's suite runs under another `sql_mode` than the default, and the simulator's seeds do not replay
exactly.
