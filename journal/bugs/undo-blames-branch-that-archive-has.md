# With one commit really lost, `undo` passes a plan that it then refuses, and calls the wrong branch lost

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fix that asks the archives,](undo-ignores-archive-after-tight-promotion.md) at 78cf2342, which made the plan worse.

**How it showed.** After a tight promotion an archive had the deleted branch `a`, and nobody had `z`. The plan of an undo of both passed. Carrying it out was refused, for `a`.

**Cause.** An archive was asked only for the first commit that the voter lacked.

**Fix.** It is asked for each. The objection names one that it lacks too.

**Test.** `TestAnUndoBlamesTheCommitThatTheArchivesLackToo` in `internal/dolt/undo`, seen to fail.

**Cost.** One more request for each lacking commit, 16 at a time. An undo still takes all from one archive.
