# A voter that restarts in its backlog never catches up

- **Grade:** 1
- **State:** fixed, and never released

**Found by** an independent, model-run test of the fixes, before their release.

**How it showed.** It stayed stale at one position, though it was in touch.

**Cause.** After a restart Raft probes at the end of the log. That probe queued behind the appends that [the new
window](narrow-voter-never-catches-up.md) withheld, and Raft dropped the answers to those as stale.

**Fix.** The reset of a follower's progress drops its window and what is withheld.

**Test.** `TestAVoterCatchesUpThoughItsBacklogIsInterrupted` in `internal/primary/consensus`, seen to fail without the fix.

**Cost.** None.
