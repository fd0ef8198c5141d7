# A grant opens a branch of that name that was deleted or reset before it

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of rights, at 10173b19.

**How it showed.** A publisher saw that `--tables` was forgotten, deleted or reset the branch, published again, and only then granted it. The partner read
all tables by a hash from `relaychain_log`, or their rows from the feed. After a reset, `AS OF` a time gave them too.

**Cause.** The user's log was filtered by the names of refs, and hid only [dropped databases](grant-opens-dropped-database.md). `AS OF` read the unfiltered log.

**Fix.** One rule for a ref replaces the count of a database's refs (`model/access/withdrawn.go`). The user's log lacks a ref's changes up to its last delete or forced move
from before a grant showed it. That forced move shows as a creation, so each change still follows the last, and no diff leads to the old rows. Hashes, the feed and
`AS OF` all read that log. A grant also opens no ref in a view that is older than itself. Dolt's remote API starts from the present refs, but remembered what it had allowed a user
with equal grants; a grant that is given again now counts as another.

**Test.** `TestAGrantOpensNothingThatWasWithdrawnBeforeIt` in `test/operations`, seen to fail, and `TestAUsersLogHasJustTheCommitsThatARefReachedWhileItWasGranted`
in `model/access`, which compares random logs with a model.

**Cost.** A read of the log from before one's latest grant first reads on to that grant. The result is kept, unless it has over 4,096 refs or the stretch has a resync,
so 1,000 pages read each entry twice in all. A change of a grant's role is a new grant. A role on `*` still opens all that the cluster keeps.

**Weighed.** To hide all before a grant is simpler, but a new consumer could no longer read a branch's changes from the start.
