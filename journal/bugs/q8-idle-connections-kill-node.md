# A dozen half-sent statements end a node that has twice its memory_limit

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a review of the SQL layer (`journal/sql-review.md`), and shown by an independent, model-run script at
9cc68fa.

**How it showed.** Connections each sent 48 MB of a statement, and waited.

**Cause.** Memory was bounded for each connection, and not in sum. No statement ran, so stopping statements freed
nothing. User variables, prepared statements, parameters in pieces and the edits of an idle transaction were alike.

**Fix.** A command of 128 KiB or more waits for room in `memory.Arriving` before it is read, and one that has stalled
gives way. A connection that keeps over 128 KiB between statements cannot add to that once the live heap is at half the
limit, or for edits at two thirds.

**Test.** `TestWhatConnectionsKeepIsBoundedInSum` in `internal/sql/server/memory_test.go`. It was seen to fail without
the fix. `TestHalfSentCommandsGiveWay` beside it needs the new package.

**Cost.** Large commands wait for each other when they pass an eighth of `memory_limit`, and one of 16 MiB or more
counts as `max_packet`.

**Tries that failed.** Going by the last collection alone let connections fill the heap past two thirds before the next,
which the test showed in some runs. The check now collects once the heap, with its garbage, passes seven twelfths.
