# A table clashes if one side replaced a column by a copy twice

- **Grade:** 3
- **State:** open

**Found by** a model-run comparison of random migrations that copy and rename columns. It is the cost of [a refusal](column-copied-twice-crosses-values.md).

**How it showed.** Of 1,798 merges, 129 clash that 49fb151c merged rightly. That release also got 190 wrong, and none is wrong now.

**Cause.** A copy that was added under the old column's name is known only by its values, and only while it lives.

**Fix.** None was tried. Copies could be found at each drop, and a column that has the values could outrank one that only took the name.

**Test.** The expected failure `TestADeleteMergesAcrossAColumnThatWasCopiedTwice` in `internal/sql/server`.

**Cost.** None.
