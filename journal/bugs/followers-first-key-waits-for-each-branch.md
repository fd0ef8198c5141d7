# A follower that keeps nothing waits for each branch before its first generated key

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test, before any release.

**How it showed.** A new replica with `keep = []` was 80 ms from its only primary, and the database had 200 branches with a commit each. The first `INSERT` there took 50.3 s.

**Cause.** A draw passes over the values of every branch. The follower read each one's commit, root and table through, one after another.

**Fix.** Once a read has had to wait, and more than four heads are to be read, the follower asks a voter to look. It sends what it recognises the table by,
so that the voter also finds its other names. If the voter lacks the transaction's base, the follower reads on. Prefetching was not built: it would
still bring three chunks of every branch to a node that is set to keep none.

The same `INSERT` then took 0.98 s, and the next 0.19 as before. These are single runs on a busy machine. The [census](../census.md) plays no part below 3,000 branches.

**Test.** `TestAFollowersFirstKeyDoesNotWaitForEachBranch` in `internal/sql/server` counts the round trips. Seen to fail without the fix.

**Cost.** A round trip to a voter, also where a near relay would have given a few heads sooner.
