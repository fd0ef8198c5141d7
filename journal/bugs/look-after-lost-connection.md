# After a lost connection a `latest` read misses the write, which then lands

- **Root:** 5
- **Grade:** 2
- **State:** partly fixed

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

Without it no look can be final: the statement may still be in the network or in a proxy, where the server knows nothing
of it. MySQL has the same limit. Two ways to narrow it were weighed and left out, as neither covers that case. A
`latest` read could wait for every write that its voter is landing, but would then stand behind each big import. A voter
could begin with one doubt, for what its last process sent, but would then refuse `latest` reads whenever it starts
while the group cannot commit.

**Test.** `TestALookAfterALostConnectionIsFinalOnceThatIsKilled` in `internal/sql/server/doubts_test.go`. It fails
without the fix. Its look before the `KILL` is an expected failure.

**Cost.** `KILL` takes as long as its victim needs to reach its next step. `KILL QUERY` still returns at once.

**Known issue.** After a connection is lost during a write, a look can miss the write while the primary has not noticed
the loss, or after that primary has restarted. `KILL` the lost connection before the look, or give the write a unique
key, so that a repeat is refused.
