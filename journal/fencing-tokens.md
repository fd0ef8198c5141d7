# Fencing tokens

**The problem.** A write can outlive its writer: on a link, parked at the leader, or waiting there for its branch's turn.
[The earlier design](settling-a-write-in-doubt.md) chased it through each place. The voter waited for its older commands,
asked the leader to shut out its tickets and to wait for the running ones, and counted on the end of a term for the rest.
All that was in the memory of the voter that asked, so after its restart nobody chased anything. A lock holder's write
landed under the next holder, and a write landed after a final look.

| Cure | Verdict |
|---|---|
| The leader shuts out a voter's earlier runs | No. One more place to search, and a leader cannot tell which of two runs is the later |
| One token for a voter, raised at each doubt | No. Each doubt would refuse all that voter's writes in flight |
| A run and a void mark for each voter, and a tenure, in the replicated state | Taken |

Only `apply` checks, so it does not matter where a write has been. That removed the leader's list of guests, the request to
void, the term in a forwarded write, the polling in the fence and in the search for an outcome, the fence at a tenure's
first lock, and a read barrier before each commit of a lock holder.

- *The run is replaced by compare-and-swap.* Numbering runs by Raft index would let a dead process's late order displace
  the living one.
- *The tenure needs no claim.* The plan was a command at the first `GET_LOCK`. But the state machine sees the change of
  voters that ends a tenure, and so ends it there.
- *Both, and the last entry's time, start with the first command of this release.* Voters begin their replay at different
  places in an old Raft log. State that was derived from old commands would differ between them, and fork the log.
- *A void mark also hits the older tickets that are still wanted.* Their refusal is certain, so they are sent again.

**Cost.** One command at each start, before which the voter answers no `latest` read. A write has some 45 bytes more in the
Raft log. A forwarded write whose link breaks costs a command, as it did.

## Corner cases

These add to the rules in [SQL](../docs/reference/sql.md).

A named lock is kept by the first primary by name, so it has one holder in the whole cluster,
and elections do not affect it. While that primary is down or cut off, no lock is given out. If a change of voters makes another node the first,
those who hold a lock can no longer write until they release it, even if the change is taken back. A session may hold 1,024 locks.
No write of a lock's earlier holder lands once another has it, also after such a change or a restart. So `GET_LOCK` gets 1297
while the group cannot commit a write that is under way, or has committed nothing since the node started.

A statement that fails keeps no lock that it took. One that writes releases its locks when it ends, and only if it
succeeds. If a transaction takes a lock before it has read anything, its next statement takes a new position.

Like a look after error 1180, `GET_LOCK` waits until a write in doubt has landed or never will.

### The tokens of a write

A write whose writer is gone may still be on a link or in the leader's queue. So each carries tokens, which every voter
checks against the replicated state when it applies the write:

| Token | Is void once | Which comes before |
|---|---|---|
| The **run** of the client's voter | that voter's next process has put its own in place, by compare-and-swap | that process's first write, `latest` read or `GET_LOCK` |
| A **ticket**, which counts the writes of a run | the voter has given the write up, and has sent a **fence** | a look after error 1180, the next `GET_LOCK`, and another try |
| The **tenure**, if the writer holds named locks | a change of voters makes another the first by name | any lock that this one gives out |
| The **origin**, a run and ticket of the follower that [sent the write](writing-at-a-follower.md) | that follower has sent a fence through any voter, or has begun another run | its search of the log for a write whose answer was lost |
