# While one member of the group is away, `AS OF` a past time can change its answer

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to voters, at 41a8bc7.

**How it showed.** One voter of five was down, and the others were restarted in turn. A `COMMIT` that then waited 3 s for its link kept
its early date, so `AS OF` a time in that wait gave 0 rows and later 1.

**Cause.** The leader [dates a late write anew](as-of-time-changes-later.md) only if no member runs an earlier release. It knew a
member's release only from that member, and forgot it at a restart.

**Fix.** Each voter's pings tell the releases of all members, so one that restarts learns them from the others. Nothing need be
stored, since a group in which all have restarted goes on only once it has heard from all. A learner that is away does not count: it
is sent only committed entries.

**Test.** `TestALateWriteIsDatedAnewThoughAMemberHasBeenAwaySinceBeforeTheOthersStarted` in `internal/primary`, seen to fail without
the fix.

**Cost.** A ping has one more field, which an earlier release ignores.
