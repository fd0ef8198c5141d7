# No alert fires when the leader and all joined replicas are lost

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** The counter of lost replicas stayed at zero.

**Cause.** A leader counted only replicas that it had heard itself, and only the leader had the series, so that no
increase showed.

**Fix.** Members that a new leader never hears count too, and every voter has the series.

**Test.** `TestReplicasThatAreLostWithTheLeaderRaiseACounterThatExisted` in `test/operations`. It fails on the program
of 9cc68fa.

**Cost.** None.
