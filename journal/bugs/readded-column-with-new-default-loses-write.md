# A merge loses a write to a column that both sides added again with another default

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to merges, after efc3fd77.

**How it showed.** Both branches replaced `d INT DEFAULT 0` with `d INT DEFAULT 5`, and one set it to 0. After the merge
it was 5. Other writes clashed falsely. 9cc68fa was right.

**Cause.** [The reset of such a column in the base](column-readded-on-both-loses-fill.md) used the old column's default.

**Fix.** If the sides have one schema, in which the column has another default or differs in `NOT NULL`, the base is
rewritten in that schema.

**Test.** `TestAColumnThatBothSidesAddedAgainStartsFromItsNewDefault` in `internal/sql/compat/mergehistory_test.go`,
which fails without the fix.

**Cost.** If both sides also added a unique key that the base's rows break, that merge is refused.
