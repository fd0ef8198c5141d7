# A relay that restarts alone serves chunks to a forgotten key

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** With the primary down, a restarted relay sent a forgotten replica 280 chunks.

**Cause.** A follower had the forgotten names only in memory, from its upstream's route.

**Fix.** They are in the log, and a follower also refuses the names in its own refs. So a node that has any entry after
the `forget` has that too. Names that 9cc68fa forgot reach the log only once the primaries are upgraded. See [the
design](../decisions-in-the-log.md).

A relay that is killed within `sync_interval` of the `forget` can lose that entry. Until it hears an upstream again it
then serves the forgotten key, but only with data from before the `forget`.

**Test.** `TestARelayThatRestartsAloneStillRefusesAForgottenName` in `test/operations/decisions_test.go`. It fails on
the program of 9cc68fa.

**Cost.** None.
