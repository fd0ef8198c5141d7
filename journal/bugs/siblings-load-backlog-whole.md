# Replicas behind a courier load each version of a backlog whole

- **Grade:** 3
- **State:** open

**Found by** an independent, model-run test, at 10173b19. 62e3f35c has it too.

**How it shows.** A relay dies in a burst while its replicas are behind. One receives 15 MB, and its siblings up to 550 MB each; with the relay alive it is 10. It showed in 8 runs of 9.

**Cause.** A copy cannot be checked against what was asked for, so `takeCopy` takes none from a courier. The chunks are then loaded by hash, without deltas.

**Fix.** None yet. In an experiment, copies for long gaps gave 9 to 21 MB, but that trusts a replica. The courier would have to pass on its upstream's copy.

**Test.** `TestABacklogComesByWayOfACourierAsACopy` in `internal/replication/transfer` has the expected failure.
