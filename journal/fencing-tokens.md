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
