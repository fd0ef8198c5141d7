# A replica's snapshot hangs if a cut swallows its question to the primaries

- **Grade:** 2
- **State:** fixed, and never released

**Found by** repeated runs of the simulator.

**How it showed.** Seed 68 of `TestRandomClustersKeepEveryPromise` failed in 4 of 32 runs. A replica was still copying five minutes after
the last fault.

**Cause.** A snapshot from a relay waits for the primaries' attestation, which may take long, and was asked for once.

**Fix.** A question is put again after 90 s, and then after twice as long each time. The earlier ones stay open.

**Test.** That seed, which then passed 64 of 64 runs. It fails only by chance without the fix, so a test that forces the loss is still
due.

**Cost.** A slow attestation is asked for a few times.

**Tried and failed.** A first repeat after 20 s broke `TestAnEmptyReplicaTakesASnapshotBelowAVeryLateLink`. Ignoring the failures of repeats left the seed failing in 23 of
128 runs. So it is a repeat's failure that frees the snapshot, and why that fails was not traced.
