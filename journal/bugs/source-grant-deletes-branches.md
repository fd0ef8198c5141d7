# A revoked grant at the source cluster makes its mirror delete those branches

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at adbe729a. 9cc68fa has it too.

**How it showed.** The mirror's user lost a grant at the source. Its branches were deleted on every node, and came back as new
incarnations with the grant.

**Cause.** A limited user's root lacks the hidden refs, and has the same stamp as a whole one.

**Fix.** The stamp of such a root has a digest of the user's grants, and so has the cursor. If that has changed, each delete must be in
the source's feed, or the mirror pauses. The feed's `rights_changed` would not do: it may be pruned, and says nothing if the
mirror is given another user. Demanding every delete of the feed would stop mirrors whose proxy passes none.

**Test.** `TestABranchThatTheSourceHidesIsNotDeleted` in `internal/dolt/mirror/clusters_test.go`, seen to fail without the fix. The script
that showed it passes.

**Cost.** One more field in those stamps and in the cursor, which earlier releases ignore. Both clusters need this release. A true delete
pauses the mirror if the grants changed in the same gap, and the feed is pruned or [now hides it](delete-then-revoke-pauses-mirror.md).
