# A mirror ends for good if a primary dies during a repeated `mirror --follow`

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector and the change feed, at 9cc68fa.

**How it showed.** The mirror was listed as unfinished, nothing arrived, and the status was healthy.

**Cause.** The command replaced the record `follow` by `once`, and only its own process put it back.

**Fix.** The command works under the record that it finds. The cursor's compare-and-swap lets only it or the leader make each
entry.

**Test.** `TestAMirrorOutlivesANodeThatDiesWhileFollowIsRepeated` in `internal/dolt/mirror/restores_test.go`. Seen to fail without
the fix.

**Cost.** During such a command on another voter, the leader may download the same commits.
