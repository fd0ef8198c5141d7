# `wait` passes while a cut-off joined replica with `serve_without_proof` serves a deleted branch

- **Root:** 3
- **Grade:** 2
- **State:** partly fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729a. 9cc68fa has it too.

**How it showed.** The replica was cut off, a branch was deleted and a user removed. `wait` exited with 0 after 10 s, and that user then
listed the branch at the replica.

**Cause.** The leader let a silent joined replica go once it was too stale to answer, which such a one never is.

**Fix.** A follower's join and reports say that it has the setting, and the roster keeps that. It then stays a member until it stops in
order or is forgotten, as a listed one does. An endless staleness limit would have been simpler, but the process before each
crash and reboot would then have held `wait` up for ever. Ignoring the setting on joined replicas would take it away in the outages
that it is for. So a process that has stopped, lost its name, been forgotten or got the setting only while cut off has left as any other does:
the setting gives up what rests on proofs.

The first try left such a replica out of the status, and went on counting it after `forget` and `--undo`. An independent, model-run test
found `wait` blocked for good with no finding. It is now shown as `silent`, with the cure, and so is one whose goodbye was lost.

**What is left.** The leader cannot learn of a setting that was made while the replica was cut off, and cannot tell a
dead replica that has it from one that is cut off and serving. So `wait` misses the first, and the second stays past the
promised 10 s. No expected failure is possible: in each case the leader hears the same as in one where the opposite is
right.

**Test.** `TestASilentJoinedReplicaThatServesWithoutProofIsShownUntilItIsForgotten` in `internal/replication/roster` and
`TestWaitCountsAJoinedReplicaThatServesWithoutProofUntilItIsForgotten` in `test/operations`, each seen to fail without the fix.
The script passes.

**Cost.** Such a replica that dies must be forgotten, and holds the log until then, for at most `hold`. An optional field in joins,
reports and the roster.

**Known issue.** `wait` can pass while a joined replica serves old data, if that got `serve_without_proof` while it was
cut off. Check such a replica yourself, or stop it. A joined replica with `serve_without_proof` does not leave after 10
s of silence. If it dies, or the leader misses its stop, `wait` does not pass until you `forget` it.
