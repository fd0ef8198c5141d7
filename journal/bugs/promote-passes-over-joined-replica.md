# `promote` never asks a replica that joined with a token

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core, at 49d003f.

**How it showed.** A primary that had been down was promoted with `--dir`, and without `--force`. A running replica that
had joined with a token had a later row and a later delete. The row was lost and the branch came back.

**Cause.** Such a replica is in no `--dir`. The dead primaries in that directory satisfied the rule that some other node
must be asked.

**Fix.** The plan lists each follower that is in the roster of the candidate, or of a voter that answers, and that
nobody named. It objects to them last, so that `--force` is then known to override nothing else. If no voter survives,
nothing lists the joined replicas. Objecting whenever the log has a token was left out: only `--force` could satisfy
that, and it turns off every other check. The runbook says to name them.

**Test.** `TestPromoteAsksForAReplicaThatJoinedWithAToken` in `test/operations/promotion_test.go`. Seen to fail without
the fix.

**Cost.** Promoting a primary needs every follower named, or `--force`.
