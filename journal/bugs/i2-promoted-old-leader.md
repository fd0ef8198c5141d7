# A promoted old leader gives one position of one epoch a second entry

- **Root:** 2
- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run review of promotion and backups, at 9cc68fa.

**How it showed.** A cut-off leader held a write that was never committed. The others confirmed another at that position
and were lost, and a read with that position and epoch showed the wrong row.

**Cause.** `promote` applied the whole Raft log in the old epoch.

**Fix.** Only what is known to be committed, or is shown by a survivor, stays in the old epoch. The rest follows the new
epoch's first entry. See [A position is used once](../a-position-is-used-once.md).

**Test.** `TestAWriteInDoubtBelongsToTheNewEpochUnlessANodeShowsIt` in `internal/primary`, seen to fail with the fix
taken out. The script that first showed it passes.

**Cost.** A follower that was not asked, and shows a write that the promoted voter did not know to be committed, stops
at a fork.
