# A worker on another node that takes a read lock of its own escapes the roll call

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the roll call of [parallel-dump-still-torn](parallel-dump-still-torn.md), at 431789e5. 49fb151c has it too.

**How it showed.** The worker wrapped its read in `LOCK TABLES ... READ`, or read through a table function. The dump was torn, and nothing failed.

**Cause.** Neither kind of read was noted: the first, so as to spare two dumps of one process.

**Fix.** Both are noted.

**Test.** `TestUnlockingFailsIfAPlainReaderOnAnotherNodeHasReadPastTheLock`, seen to fail.

**Cost.** One process cannot hold the locks of two dumps on two nodes at different positions.
