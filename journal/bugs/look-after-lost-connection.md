# After a lost connection a `latest` read misses the write, which then lands

- **Root:** 5
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the core, at adbe729.

**How it showed.** Two voters' disks stalled for 6 s. A client sent a debit through a proxy, lost its connection, and
looked on the same primary with `latest`, as the manual said for error 1180 and a lost connection alike. It saw no debit
and sent it again. Both landed. That took a look within 250 ms of the loss, or a proxy that closed only the client's
side.

**Cause.** A write becomes a doubt, for which a look waits, only when its statement has ended. The server had not
noticed the loss, so the statement was still running. Even `KILL` did not help, since it returned before its victim had
ended.

**Fix.** `KILL` of a connection returns once that session has ended. Its write has then landed, failed or become a
doubt, and a look is final. The manual names that step.

After a restart, a look waits until the group has [fenced off](../fencing-tokens.md) the writes of the last process.

Without the `KILL` no look can be final: the statement may still be in the network or in a proxy, where the server knows
nothing of it. MySQL has the same limit, so that is in the reference and is no fault.

**Test.** `TestALookAfterALostConnectionIsFinalOnceThatIsKilled` in `internal/sql/server/doubts_test.go`, and
`TestNoWriteOfAVotersLastRunLandsAfterALookAtTheNext` in `internal/primary`.

**Cost.** `KILL` takes as long as its victim needs to reach its next step. `KILL QUERY` still returns at once. A voter that
has started refuses `latest` reads until the group has committed a command.
