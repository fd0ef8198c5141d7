# The parts of a voter

**Problem.** `primary.Group` had about 150 methods in 38 files, and any of them could touch any of 40 fields. Three services made another voter
have some chunks, and two routed through a third. A refused write showed the cost: [none of the three asked twice](bugs/big-commit-refused-after-two-mishaps.md).

**Options.**

| Option | |
|---|---|
| Types that each embed `*Group` | The count falls, and nothing else changes. Not built |
| A package for each part | The parts share a lock and a standing, so nearly all would be exported. Done only where the border is narrow |
| Types with their own state, and pointers to the parts that they use (chosen) | The pointers have no cycle, but for two functions: a halt remakes the route, and the leader reads its node's status |

`Group` now has 53 methods, most of them the node's interface. The largest part, `seat`, has 27. `room` is the policy for disks, as facts in and a
verdict out. `promotion` needed `machine`, `command` and `milestone` to be packages first: it had built the machine's steps by hand.

**One service.** `supply` takes a shipment or a list of roots. `onward` turned out to be no service at all. The far end of a detour takes the third
voter for its caller, and so pulls from that one: asking the leader, and then asking through the leader, is all that it did.

**Waits.** The seat raises one signal when the term, the leader, the members, a link or the voter's being current changes. That replaced eight polls
of 2 ms to 3 s. Three of them had also been a grace, unsaid: a fetch must not end at once because its link still counts as cut. They keep it as a shortest
time. The waits for room, for the hearing and for followers' prefetches wake on reports. The last had made a TLS handshake for each look.

Still periodic are the tasks that measure or tidy, the copy of old log, the spool's batches, and the wait for a namesake follower to fall silent.

**One backoff.** `base/backoff` has the pauses that double. Two of them had added a constant each time, and now only double. Timeouts that are shifted by a count, in
ticks or without a bound, were left as they are.

## Corner cases

### The parts today

The code is `internal/primary`. Its package `consensus` has one voter's decisions, with no I/O or clock. `command` has what
the Raft log holds, `machine` what that does to the store, `room` the policy for [full disks](../docs/internals/primary-group.md#a-full-disk), and
`promotion` [the way to a new epoch](../docs/internals/primary-group.md#contradiction-and-promotion). `Group` assembles these parts, each of which uses only those above it:

| Part | Job |
|---|---|
| `seat` | holds the Raft core, and has the waits for a command, a read barrier or a change of the voter's standing |
| `links` | connections to the other voters, directly or by a detour |
| `tickets`, `milestones` | [fencing](../docs/internals/primary-group.md#fencing); the record that shows [an old disk](../docs/internals/primary-group.md#a-restart) |
| `raftLog`, `history` | the Raft log on disk; [the log from before a snapshot](../docs/internals/primary-group.md#a-voters-history) |
| `routing` | what flows down to followers |
| `supply` | moves the chunks of writes between voters |
| `applier` | applies what is committed, and takes snapshots |
| `writer`, `asking` | [a write](../docs/internals/primary-group.md#a-write); one that [the leader makes for another voter](../docs/internals/primary-group.md#many-writers-on-one-branch) |
| `leadership`, `hearing` | the leader's work for followers; the wait for them after a cold start |
