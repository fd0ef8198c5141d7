# `wait` passes while a cut-off joined replica with `serve_without_proof` serves a deleted branch

- **Root:** 3
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729a. 9cc68fa has it too.

**How it showed.** The replica was cut off, a branch was deleted and a user removed. `wait` exited with 0 after 10 s, and that user then
listed the branch at the replica.

**Cause.** The leader let a silent joined replica go once it was too stale to answer, which such a one never is.

**Fix.** A follower's join and reports say that it has the setting, and the roster keeps that. It then stays a member until it stops in
order or is forgotten, as a listed one does. An endless staleness limit would have been simpler, but the process before each
crash and reboot would then have held `wait` up for ever. Ignoring the setting on joined replicas would take it away in the outages
that it is for. So a process that has stopped, lost its name or been forgotten has left as any other does.

The first try left such a replica out of the status, and went on counting it after `forget` and `--undo`. An independent, model-run test
found `wait` blocked for good with no finding. It is now shown as `silent`, with the cure, and so is one whose goodbye was lost.

The leader cannot learn of a setting that was made while the replica was cut off. So the replica does not act on it: unless its join had the setting, it asks for the leader's picture
of the cluster until that shows the committed setting, and only then heeds it. A flag at `join` that prepares a replica for the switch was weighed. To the
roster such a replica is the same as one with the setting, and a listed replica already gives both.

That `wait` counts a silent one is right, since it may be serving. A promoted follower has no roster, so
[the promotion tells it](promotion-drops-unproven-joined-replica.md).

**Test.** `TestASilentJoinedReplicaThatServesWithoutProofIsShownUntilItIsForgotten` in `internal/replication/roster` and
`TestWaitCountsAJoinedReplicaThatServesWithoutProofUntilItIsForgotten` in `test/operations`, each seen to fail without the fix,
as was `TestAJoinedReplicaServesWithoutProofOnlyIfTheLeaderKnows`.

**Cost.** Such a replica that dies must be forgotten, and holds the log until then, for at most `hold`. An optional field in joins,
reports and the roster. A joined replica that gets the setting during an outage, or restarts in one, goes on refusing.
