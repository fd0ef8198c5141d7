# A column that `dolt_revert -m` brings back counts as a new one

- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of the fixes that followed 49fb151c.

**How it showed.** A cherry-pick of the same `DROP COLUMN` was then refused, which 49fb151c took. So was the merge of an earlier edit of
that column.

**Cause.** A revert was known only by its usual message.

**Fix.** Under any other message, a revert of a change to tables or columns gets a line `Reverts: "..."` (`vcs/reverts.go`). One that is
already stored has none, so drop that column by hand.

**Test.** `TestARevertBringsBackTheSameColumnUnderAnyMessage`, seen to fail.

**Cost.** That line in the message.
