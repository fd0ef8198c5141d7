# The engine's suite runs under another `sql_mode`, and the simulator's seeds do not replay

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** The first has hidden one wrong answer. A seed that fails in the simulator may pass when it is run again.

**Cause.** The suite's expected answers assume the engine's own mode. The simulator runs the real follower, whose goroutines it
does not order.

**Fix.** The engine's suite runs under the default `sql_mode`. Only its statements with a zero date get the engine's own.

The simulator's flag `-order N` builds its tests with a runtime in which that number decides the order of goroutines, of the cases
of a `select`, of timers and of maps. One command then gave the same counts of steps and events 48 times in 48, eight at once on six
busy cores. CI's own seeds keep Go's runtime, which preempts and runs in parallel, and so meets more orders. A failure there is looked
for by trying orders, and then replays. `-order` preempts nothing, so it cannot show a race that needs that.

**Tries that failed.** At first every draw of the runtime came from the order's sequence, and three runs at once on three cores all
differed. The runtime also draws when it finds one of its own locks taken, for its profiles and for its caches, and each such draw
shifted all later ones. Only the draws that decide an order come from the sequence now.

**Test.** `TestASeedReplaysInItsOrder` in `test/planted`, which `make planted` runs; and the suite itself, in `internal/sql/enginetest`.

**Cost.** None.
