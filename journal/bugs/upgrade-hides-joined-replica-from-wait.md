# During an upgrade, `wait` passes without a joined replica that still answers

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the upgrade, at 99fde85b.

**How it showed.** A user was removed between the primaries' turn and that replica's. `wait` passed, and the user still read there.

**Cause.** A replica of an earlier release heeds a raised `max_staleness` before the roster has it. The new primaries cannot hear that replica,
and let it go after its old limit.

**Fix.** A joined replica that only an earlier release has heard does not leave by its silence.

**Test.** `TestAJoinedReplicaThatOnlyAnEarlierReleaseHasHeardStaysUntilItsTurn` in `internal/replication/roster`, seen to fail without the fix.

**Cost.** One that is dropped during the upgrade must be forgotten. The status says so.
