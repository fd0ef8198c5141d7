# A voter whose disk hangs stays in the balancer, and never ends a large write

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, at 10173b19.

**How it showed.** Under small writes it stayed ready. An `INSERT` of 2 MB there had no answer after 60 s.

**Cause.** Readiness asked only for read barriers, which need no disk, and a shipment waited for its own voter's disk without a limit.

**Fix.** After 5 s such a voter fails `/readyz` and gives up the lead, if the others are a sound majority. After 10 s a write that needs its disk ends with error 1297. See [A disk that hangs](../a-disk-that-hangs.md).

**Test.** `TestALargeWriteEndsWhoeverHasTheDiskThatHangs` and two more in `internal/primary/hungdisk_test.go`, `TestADiskThatHangsAtAnyVoterHoldsUpNoWriteForLong` in the simulator, and `TestAVoterWhoseDiskHangsLeavesTheBalancerAndTheLead` in `test/faults`.

**Cost.** On that page.
