# On an only primary, `verify` reports lost data for damaged garbage

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of what is on disk and the operator's tools, at 9cc68fa.

**How it showed.** It exited 2, and 0 after a full pass.

**Cause.** A chunk was set aside for a pass only if other nodes had said that they lacked it.

**Fix.** Any damaged chunk that could not be repaired is.

**Test.** `TestDamagedGarbageIsNoLossWithNobodyToAsk` in `internal/store`, seen to fail without the fix.

**Cost.** None.
