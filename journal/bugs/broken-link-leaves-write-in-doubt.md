# A link to the leader that fails for a second leaves a sound voter's writes in doubt

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** the project's storm, in its first run after it began to judge writes.

**How it showed.** The leader's links were capped for 7 s. Three writes on a sound voter waited 11 s and ended with error 1180, although
the link had long healed and other writes went on.

**Cause.** A write on a contested branch goes to the leader's queue. If that connection ended, the voter looked for the write in the log
until the leader's term was over. With a leader that stayed, a write that had not landed could only time out. The voter could already have
the leader void such requests, but did so only for a later read, and only over the link that had failed. It also took the empty answer of
a leader of 9cc68fa for a yes.

**Fix.** The voter has the request voided at once, by way of a third voter if the link stays down. The leader answers
with a position after which the request cannot land. If the log does not have it by there, the voter sends the write again. Waiting for the
leader's side of the connection to time out would need no message, but a paused leader would then land the write twice.

**Test.** `TestAWriteWhoseLinkToTheLeaderBreaksLandsOnce` in `internal/sql/server`, and
`TestAVoterThatLosesItsLinkToTheLeaderLeavesNoWriteInDoubt` in `test/faults`.

**Cost.** Each such failure costs an empty command.
