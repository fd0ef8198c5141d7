# An undo of very many branches kills a primary

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test, once, at 10173b19, and repeated at the first try.

**How it showed.** A database of 300,000 branches was dropped at a `memory_limit` of 256 MiB. Its `undo` ended the primary, at a cap of twice that.

**Cause.** An undo takes about 800 bytes for each ref, in its plan, its entry and the store, and asked for none of that. An entry cannot be stopped once it is proposed.

**Fix.** It reserves that memory before it makes its plan, and stops reading the log once the refs could never fit. The refusal says to undo a part at a time, or to raise the limit, which needs no restart.
The primary now refuses and lives. At 512 MiB the same undo succeeds, three times in a row, with a peak of 709 MB.

**Test.** `TestAnUndoOfMoreRefsThanFitIsRefusedAndCanBeDoneInParts` in `internal/dolt/undo`, seen to fail without the reservation.

**Cost.** None that was measured.

**Left.** Only the voter that plans is asked. Every node needs about 600 bytes for each ref of one entry, also of a `DROP DATABASE`. So a node with less memory than that may still die of it. That was not tried.
