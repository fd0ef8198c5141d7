# A clone in the place of a source that changed unseen after a collection deletes branches

- **Root:** 4
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the Dolt connector, at adbe729a. 9cc68fa has it too.

**How it showed.** A followed server collected, had one more commit while the mirror could not see it, and was replaced by its clone. Every
branch but main was deleted, with no pause.

**Cause.** The clone's journal did not begin at the cursor, so the mirror landed at its end, past
[the deletes](clone-of-source-deletes-all-branches.md). The clone had the cursor's root among its files, which excuses a delete.

**Fix.** A clone's deletes end at the root without any ref, whose address is a constant. A mirror that passes over that root, later than
its cursor, takes the source for another store. That also holds of a source that was itself a clone, and so
[has no other sign to lose](q1-restore-looks-like-collection.md).

**Test.** `TestACloneWhoseJournalBeginsAfterTheCursorDeletesNoBranch` in `internal/dolt/mirror/clones_test.go`, seen to fail without the
fix. The script that showed it passes, also with a source that is a clone.

**Cost.** None.
