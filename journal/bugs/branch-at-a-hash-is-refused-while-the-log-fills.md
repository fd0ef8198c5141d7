# A branch at a hash is refused while a follower fills in its log

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** [half an hour of faults on separate machines](../unreleased/81774e5b/real-machines-and-small-packets.md), five times. A follower with `accept_writes` had copied a snapshot.
A branch procedure named a commit that only the log could vouch for, waited until that was filled in, and then got error 1297, since its view was older.

**Cause.** A query runs again with a new view. A procedure did not, as it had already finished its transaction.

**Fix.** It decides once more, as it does after a lost race (`TestABranchAtAHashWaitsUntilTheLogIsFilledIn`).
