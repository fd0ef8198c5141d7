# The tests of power loss fail now and then on a shared machine

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** runs of the whole test suite beside other work, at 9cc68fa and later.

**How it showed.** `TestAFollowerRecoversByItself/device`, `TestAllVotersLosePowerAtOnce` and both storms failed: a node could
never start again, with "open LOCK: input/output error". The logs of the failures at 9cc68fa were not kept, but they were of the
same tests.

**Cause.** The tests shut an ext4 file system down, and mount its image again. A mount namespace that any other process had made
meanwhile kept a copy of the mount, so the dead file system lived on and was mounted again. The product was not at fault.

**Fix.** The tests run in a mount namespace of their own. No limit, timing, workload or seed changed.

**Test.** `TestNoOtherProcessSeesTheVolumes` in `test/faults/mounts_test.go`, seen to fail without the fix. Beside a loop of
`unshare -m sleep 6`, `TestAllVotersLosePowerAtOnce` failed before and passed after.

**Cost.** None.
