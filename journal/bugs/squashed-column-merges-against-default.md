# After a squash that added a column again, the next merge of that branch gives wrong rows

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of [a fresh fix](q13-merge-into-column-added-again.md), at 2c07893. No release had it.

**How it showed.** After the squash, another write and a revert of the squash, a merge of the branch kept the dropped values. Without the
revert, a later `UPDATE` to `NULL` was undone. And edits of the restored column were refused.

**Cause.** The drop that the squash names counted as a second drop beside the branch's own, so both sides were compared with the new column's
default. A revert of the squash undid it only if the table was then byte for byte as before.

**Fix.** A drop that a squash names counts only if the other side has none of that column, so it can make a row clash but never changes a
result. A revert undoes the drops of the message that it quotes.

**Test.** `TestABranchThatIsMergedAfterItsSquashLosesNoValue` and `TestARevertOfASquashBringsTheOldColumnBack` in
`internal/sql/compat/mergehistory_test.go`, seen to fail without the fix. The script that showed it passes.

**Cost.** None.
