# One entry of 400,000 refs unseats a healthy leader

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model-run review of the core, and then a script, at 9cc68fa.

**How it showed.** A drop and an undo of 400,000 branches caused elections in three runs of five.

**Cause.** A leader handed over after 2 s in one apply. The others had begun the same apply a moment later, so they
still said that they were fit.

**Fix.** It hands over only if another voter has had those entries applied for more than half of that time. A stuck Raft
log still counts by itself.

**Test.** `TestALeaderGivesWayOnlyIfAnotherAppliesSooner` in `internal/primary/consensus/sim_lasting_test.go`, seen to
fail with the old rule.

**Cost.** None.
