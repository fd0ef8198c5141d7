# With push on write, a delete during an outage is lost for good

- **Root:** 4
- **Grade:** 2
- **State:** open

**Found by** a reading of the manual, and then an independent, model-run test of the Dolt connector, at 9cc68fa.

**How it showed.** Later commits arrived, and the replica kept the deleted branch.

**Cause.** Dolt drops a push that fails. Each later push is the remote's own map of refs with one ref changed.

**Fix.** None is possible on this route: no request ever names the deleted branch, or lists Dolt's refs. A mirror has no such
loss.

That was shown with Dolt 2.3.0. Two copies of a server each lost their remote for a while, and then made the same commit. Only one
deleted a branch during the outage. What they had written to their remotes was the same in every file's name and bytes. So a
remote that deleted the branch for the one would also delete the other's live branch.

**Test.** `TestADeleteThatDoltFailedToPushArrivesWithTheNextPush` in `internal/dolt/remote/limits_test.go`, an expected failure.

**Cost.** None.

**Known issue.** With `@@dolt_replicate_to_remote`, Dolt never repeats a delete that failed during an outage, so the branch stays.
Use `relaychain mirror --follow`.
