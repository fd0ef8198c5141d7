# A mirror of a cluster repeats a delete and a re-creation that a leader of 9cc68fa has copied

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run reading of the upgrade. It was shown in a test that writes the old leader's
entries, and not on separate processes.

**How it showed.** The lead went from a new voter to an old one and back. The branch then got one incarnation too many.

**Cause.** The old leader does not move the cursor of such a source, so the new one read those deletes in the source's
feed again.

**Fix.** The cursor names the database's last gap. If another has been marked since, that one round compares states
only.

**Test.** `TestWhatAnOldLeaderHasCopiedIsNotCreatedAgain` in `internal/dolt/mirror`. Seen to fail without the fix.

**Cost.** That round's gap may merge a delete and a re-creation, as every gap of 9cc68fa may.
