# While branches are deleted, a restarted replica never gets an import

- **Root:** 1
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of replication, at 41a8bc7. No release had it: it came with
[another fix](replica-fetches-deleted-import.md).

**How it showed.** A replica loaded 20 MB by hash over 2 MB/s, while a branch of main was made and deleted every 3 s.
After 75 s the link had carried 150 MB, and the replica was not whole.

**Cause.** Every delete of a ref whose commit was absent restarted the fill, even if main needed that commit. The answers
on their way were thrown away, and the new crawl waited behind them.

**Fix.** A load by hash is restarted only for a ref that existed when it began. After a restart the next waits until 64 MiB
have come, and twice as much each further time, so no stream of deletes can starve it. Asking whether a live ref still
reaches the commit is not possible, since that needs the absent commits. The script now ends after 11 s and 21 MB.

**Test.** `TestDeletesOfOtherBranchesDoNotMakeAFillStartAgain` in `internal/replication/follower`. Seen to fail without the fix.

**Cost.** If two imports are deleted during one load by hash, the second may be fetched for up to that allowance.
