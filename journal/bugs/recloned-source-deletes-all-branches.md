# A source that is rebuilt with `dolt clone` makes the mirror delete every branch but main

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of mirrors, at feee727.

**How it showed.** A lost Dolt server was replaced by a clone of the cluster. If main had the last commit, one entry deleted all other
branches, with no pause. So it did when the `mirrors` setting was pointed at such a clone.

**Cause.** A loss was not suspect if a later change still stood. That holds of a backup, and not of a clone. And a new URL in the
setting went on under the checks of a mirror that is already following.

**Fix.** A Dolt server that has lost the mirror's last state, and has never collected, is another store. Any delete, force or return then pauses
the mirror. So does the delete of a branch that a source with one branch has a remote-tracking ref for, if it has no journal and no sign of a
collection. A new URL in the setting gets the checks of a first copy. A first try paused for every source that had lost that state.
But one without a journal shows no sign of its collections, so its ordinary deletes paused the mirror too.

A clone that is collected before the mirror looks is followed if the source was a clone too, as [other such restores](q1-restore-looks-like-collection.md) are: taking its
tracking refs for a sign [paused everyday deletes](deleted-pushed-branch-pauses-mirror.md). So is one branch that is pushed to a new
`file://` remote in the old one's place. The manual says to stop the mirror before such a restore.

**Test.** `TestASourceThatWasRebuiltByACloneDeletesNoBranch`, `TestARebuiltSourceBringsNoDeletedBranchBack` and
`TestAnotherURLInTheSettingIsNoConsentToALoss` in
`internal/dolt/mirror/restores_test.go`, seen to fail without the fix. The script that showed it passes.

**Cost.** A change of the URL in the setting [may pause the mirror](new-host-name-pauses-mirror.md) if the source collects at that time.
