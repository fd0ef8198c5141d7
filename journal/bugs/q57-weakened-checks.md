# The engine's suite runs under another `sql_mode`, and the simulator's seeds do not replay

- **Root:** 11
- **Grade:** 3
- **State:** partly fixed

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** The first has hidden one wrong answer. A seed that fails in the simulator may pass when it is run again.

**Cause.** The suite's expected answers assume the engine's own mode. The simulator runs the real follower, whose goroutines it
does not order.

**Fix.** The engine's suite runs under the default `sql_mode`. Only its statements with a zero date get the engine's own.

The simulator's flag `-order N` builds its tests with a runtime in which that number decides the order of goroutines, of the cases
of a `select`, of timers and of maps. The same command then gave the same run, step for step, three times in three, one after the other. Three at once on three cores all
differed, so something still depends on real time, and it was not found. Running one seed twice in one process did
not: the runtime also draws numbers for caches that outlive a run. CI's own seeds keep Go's runtime, which preempts and runs in parallel, and
so meets more orders. A failure there is looked for by trying orders, and then mostly replays.

**Test.** `TestASeedReplaysInItsOrder` in `test/planted`, with `-plant replay`, which CI leaves out; and the suite itself, in `internal/sql/enginetest`.

**Cost.** None.

**Known issue.** A seed of the simulator replays exactly only with `-order`, and not always on busy cores.
