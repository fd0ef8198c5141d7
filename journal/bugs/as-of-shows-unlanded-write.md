# `AS OF` and `undo` include a write that reads at that time did not show

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** a model-run trial of db34dfc. It is what was left of [as-of-time-changes-later](as-of-time-changes-later.md).

**How it showed.** Two voters' disks stalled while the leader took a write. A `latest` read did not show it, and later
`AS OF` the time of that read did.

**Cause.** The read barrier covered only what was committed.

**Fix.** The leader's answer to a barrier also names its last write that is not committed, and the last that has waited for
0.2 s. A `latest` read waits for the first, and other reads at a voter for the second, so that a transaction does not
stand behind every sync. Commands that make no entry hold up no read.

Proofs must go on through a stall, or every replica would grow stale. A flag in the follower's ask was the plan, but such
asks would have used up the few that a link may have open, and a later plain answer would have overtaken them. Instead a
proof waits 0.2 s and then says that a write is pending. Only then does a `latest` read put the question that `AS OF` has.

**Test.** `TestNoReadContradictsTheTimeOfAWriteThatWaitsForDisks` and `TestReadsGoOnWhileStalledDisksHoldNoWrite` in
`internal/primary`, and `TestOnlyAReadOfTheLatestPositionWaitsForAWriteThatIsStillLanding` in `internal/replication/follower`.

**Cost.** While a majority's disks stall under a write, those reads get error 1297. Beside writers, a `latest` read and a
proof take up to one commit longer.
