# A replica's snapshot hangs if its relay vanishes with its question to the primaries

- **Grade:** 2
- **State:** fixed, and never released

**Found by** repeated runs of the simulator.

**How it showed.** Seed 68 of `TestRandomClustersKeepEveryPromise` failed in 4 of 32 runs. A replica was still copying five minutes after
the last fault.

**Cause.** A snapshot from a relay waits for the primaries' attestation. That may cross late links, so the call allowed ten minutes of
silence. In that seed the relay loses power a quarter of a second after it is asked, and so never closes the connection. TCP's
keep-alive would find a lost machine sooner, but neither a paused relay nor one behind a proxy.

**Fix.** A server that may take long says every 5 s that it is working, and its caller allows the usual 30 s of silence. Each hop thus
judges only its own link, whose lateness it has measured. The server also stops when its caller has gone.

**Test.** `TestASnapshotGoesOnSoonAfterItsRelayVanishesWithTheQuestion` in `internal/verify/sim`. It failed 5 of 5 runs without the fix,
and passed 20 of 20 with it.

**Cost.** A frame of 5 bytes every 5 s during such a call.

**Tried and failed.** Putting the question again after 20 s broke `TestAnEmptyReplicaTakesASnapshotBelowAVeryLateLink`, since a repeat's
failure ended a first try that was only slow. Ignoring the failures of repeats left the seed failing in 23 of 128 runs: the position had
been pruned, so the true answer was an error. A repeat after 90 s passed both, but only hid the silence, and was removed.
