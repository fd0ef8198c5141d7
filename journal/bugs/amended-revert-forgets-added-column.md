# After a revert's message is amended, a merge writes into the wrong column

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges, at 34803198. 49fb151c has it too.

**How it showed.** A squash dropped a column and added it again. It was reverted, and the revert amended. A merge then put an edit of the squash's
column into the restored one, and refused edits of the restored one.

**Cause.** A revert is known by its message, and keeps its origins in the message that it quotes. An amend carried over neither.

**Fix.** An amend of a revert that reshaped a table adds a `Reverts:` line (`merging.amend` in `vcs/origins.go`).

**Test.** `TestAnAmendedRevertIsStillARevert` in `internal/sql/server`, seen to fail without the fix.

**Cost.** None.
