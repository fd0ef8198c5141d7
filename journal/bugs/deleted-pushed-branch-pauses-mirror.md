# A delete of a pushed branch, and a collection, pause the mirror

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](recloned-source-deletes-all-branches.md), at 2c07893. No release had it.

**How it showed.** A Dolt server pushed its only other branch to its own remote, deleted it, and collected before the mirror looked. The
mirror paused, and then all reads got error 1297.

**Cause.** A source with one branch, and a remote-tracking ref of the deleted one, was taken for a clone. A push leaves that ref too.

**Fix.** That sign counts only for a source that has not collected.

**Test.** `TestADeleteOfAPushedBranchBeforeACollectionIsFollowed` in `internal/dolt/mirror/restores_test.go`, seen to fail without the fix.
The script that showed it passes.

**Cost.** A clone that is collected before the mirror looks needs [another sign](q1-restore-looks-like-collection.md).
