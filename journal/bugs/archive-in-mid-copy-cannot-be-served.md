# An archive that stopped in the middle of a copy cannot be served

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of archives, at 55d2a0c8. 49fb151c has it too.

**How it showed.** The primary was lost while an import was on its way to the archive, whose directory was then moved aside for its past.
`serve --backup` exited with "it is still filling in", which could never change.

**Cause.** It demanded a whole store, unless the folder had the name of damaged data. So one lacking commit barred all of the past.

**Fix.** It serves such a directory with a warning. What is lacking counts as damage, so a read that needs it fails, and a user who may read
everything can read `` `database/HASH` ``. `verify` still says that it is no backup.

**Test.** `TestADirectoryThatWasStillFillingInIsServedWithAWarning` in `internal/node`, seen to fail without the fix.

**Cost.** None. A statement that starts from the lacking branch fails even with `AS OF`, so the hash goes in the database's name.

**Weighed.** Serving the last position at which the store was whole would hide the later entries, which are all that matters of a forked node.
