# After a relay is promoted, `wait` passes while a replica still serves a deleted branch

- **Root:** 2
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of replication below the primaries, at 9cc68fa.

**How it showed.** A replica answered the survey, and had not reached the new primary. `wait` did not count it.

**Cause.** A promoted follower began with an empty roster.

**Fix.** The followers that answer the survey become members, and so do [those of `--dir`](wait-passes-after-restore.md).

**Test.** `TestAPromotedRelayKnowsTheOtherNodes` in `test/operations`, seen to fail with the fix taken out. The script
that first showed it passes.

**Cost.** None.
