# An archive that had been full lacked data without saying so, and undo reached nothing before it

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of archives, at 49fb151c.

**How it showed.** An archive had no room for an import that was then deleted. Its status said that it had the log after
position 0, and `undo` failed for a branch from before the import.

**Cause.** Entries whose chunks were given up left the unbroken log, with all before them. The status named only jumps,
and `undo` read only the unbroken log.

**Fix.** The manifest lists the stretches in which some ref lacks data, and the status names them. A full pass finds
those of earlier releases. An archive serves `undo` all entries since its last jump. The unbroken log still has all its
chunks, so a seed of it is still a whole backup.

**Test.** The seeded `TestAnArchiveKeepsEveryMomentThatItHasHadAndNamesTheOthers` in `internal/store`.

**Cost.** An archive reads its earlier log when it gives up a stretch, and once more in a full pass.
