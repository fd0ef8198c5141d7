# Other commits take the room that a full follower lends to a forced branch

- **Grade:** 2
- **State:** fixed, and never released

**Found by** a model-run reading of [the fix that brought it](forced-branch-keeps-replica-full.md), and then shown on the real program.

**How it showed.** A full replica's branch of 60 MB was reset to 4 MB of other data, while bots committed 20 MB to new branches. After 100 s the
replica was still full, and read all that through. If the bots wrote afterwards, it was whole with 49 MB free.

**Cause.** While the branch was fetched, every writer of the store could use the lent half of the reserve. What the others took stayed taken, so the
branch never fitted again.

**Fix.** The loan goes with the context of that one fetch (`store.WithLoan`), and leaves no allowance for others.

**Test.** `TestAFullReplicaLendsItsReserveOnlyToAForcedBranch` in `internal/replication/follower`, seen to fail with a loan that is open to all.

**Cost.** That fetch asks for the disk's free space once for each chunk.
