# A damaged node waits ten seconds before it copies afresh

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** `TestStorm` on two cores, once in eight runs. A replica found a flipped byte in its log, closed its port, and then gave one statement the whole `drain_timeout`.
So it was away for 12 s, where the promise allows 10.

**Fix.** A restart for damage drains for 2 s at most (`TestNoStatementKeepsADamagedNodeFromCopyingAfresh`).
