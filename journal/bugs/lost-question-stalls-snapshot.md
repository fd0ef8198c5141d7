# A replica's snapshot hangs if a cut swallows its question to the primaries

- **Grade:** 2
- **State:** fixed, and never released

**Found by** repeated runs of the simulator.

**How it showed.** Seed 68 of `TestRandomClustersKeepEveryPromise` failed in 4 of 32 runs. A replica was still copying five minutes after
the last fault.

**Cause.** A snapshot from a relay waits for the primaries' attestation, which may take long, and was asked for once.

**Fix.** A question is put again every 30 s. The earlier ones stay open.

**Test.** That seed, which then passed 128 of 128 runs. It fails only by chance without the fix, so a test that forces the loss is still
due.

**Cost.** A slow attestation is asked for a few times.

**Tried and failed.** Letting a repeat's failure end the wait broke `TestAnEmptyReplicaTakesASnapshotBelowAVeryLateLink`.
