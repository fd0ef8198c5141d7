# A table clashes if one side replaced a column by a copy twice

- **Grade:** 3
- **State:** fixed

**Found by** a model-run comparison of random migrations that copy and rename columns. It is the cost of [a refusal](column-copied-twice-crosses-values.md).

**How it showed.** Of 1,798 merges, 129 clash that 49fb151c merged rightly. That release also got 190 wrong, and none is wrong now.

**Cause.** A copy that was added under the old column's name is known only by its values, and only while it lives.

**Fix.** The clash stays, and names `--column`, with which the merge is right. By [the last rule of merges](../the-last-rule-of-merges.md), a needless clash gets no more inference.

**Test.** `TestADeleteMergesAcrossAColumnThatWasCopiedTwiceOnceThatIsStated` in `internal/sql/server`.

**Cost.** None.
