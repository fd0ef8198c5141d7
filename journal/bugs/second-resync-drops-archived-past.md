# A second resync dropped the past that an archive had filled in after the first

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of archives, at 49fb151c.

**How it showed.** An archive answered for a deleted branch that it had filled in. After another resync the read gave
1049, and `seed --at` refused.

**Cause.** A resync, and the giving up of a stretch's chunks, both cut the log back to the end of the last jump. The
entries that had been filled in lay within that jump.

**Fix.** Both now write the jump anew, to end where the log begins, and keep the whole log.

**Test.** The seeded `TestAnArchiveKeepsEveryMomentThatItHasHadAndNamesTheOthers` in `internal/store`.

**Cost.** An archive reads its log during a resync.
