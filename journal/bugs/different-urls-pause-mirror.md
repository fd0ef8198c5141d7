# Primaries that name one Dolt server by different URLs pause its mirror at an election

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** a model-run check of a lead, at adbe729a.

**How it showed.** Three primaries had a URL each in `mirrors`, for a server that had begun as a clone. A branch was deleted during an
election. The new leader paused the mirror.

**Cause.** Each leader brings a new URL, at which the mirror compared states, and had to
[rule out a clone](moved-clone-without-remote-deletes-branches.md).

**Fix.** If the journal at a new URL has the cursor's place, it is replayed. A clone's journal pauses the mirror at its deletes, as at
the old URL.

**Test.** `TestAJournalLeadsOnAtAnotherURL` in `internal/dolt/mirror/clones_test.go`, seen to fail without the fix. With Dolt, every change
then arrived through four elections, with no gap. The clone of `TestAnotherURLOfACloneThatHasTheSourcesFilesPauses` now deletes its
branches one by one, as Dolt's does. Its journal used to have just one delete, which is what a user leaves.

**Cost.** None.
