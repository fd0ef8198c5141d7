# A damaged node waits ten seconds before it copies afresh

- **Grade:** 3
- **State:** fixed

**Found by** `TestStorm` on two cores, once in eight runs.

**How it showed.** A replica found a flipped byte in its log, and was away for 12 s, where the promise allows 10.

**Cause.** It closed its port, and then gave one statement the whole `drain_timeout`.

**Fix.** A restart for damage drains for 2 s at most.

**Test.** `TestNoStatementKeepsADamagedNodeFromCopyingAfresh` in `test/faults`.

**Cost.** A longer statement on such a node is cut off.
