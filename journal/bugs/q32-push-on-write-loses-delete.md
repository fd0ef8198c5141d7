# With push on write, a delete during an outage is lost for good

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** a reading of the manual, and then an independent, model-run test of the Dolt connector, at 9cc68fa.

**How it showed.** Later commits arrived, and the replica kept the deleted branch.

**Cause.** Dolt drops a push that fails. Each later push is the remote's own map of refs with one ref changed.

**Fix.** The delete cannot be made to arrive on this route: no request ever names the deleted branch, or lists Dolt's refs. A mirror has no such
loss.

That was shown with Dolt 2.3.0. Two copies of a server each lost their remote for a while, and then made the same commit. Only one
deleted a branch during the outage. What they had written to their remotes was the same in every file's name and bytes. So a
remote that deleted the branch for the one would also delete the other's live branch.

Dolt 2.9.1 was read again for this, and still only logs a failed push. It also forces the branch at each commit, and so overwrites the cluster's own writes.
So a cluster [refuses the route](push-on-write-loses-delete.md), and its status says to use a mirror.

**Test.** `TestPushOnWriteIsRefused` and `pushonwrite_test.go` in `internal/dolt/remote`.

**Cost.** A cluster that was fed in this way must follow that server with a mirror.
