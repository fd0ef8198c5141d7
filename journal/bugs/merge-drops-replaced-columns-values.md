# A merge turns a branch's values into NULL after main replaced the column by one of the same name

- **Root:** 8
- **Grade:** 1
- **State:** fixed

**Found by** a test of tables, merges and history, model-run, at 9cc68fa.

**How it showed.** A row that a branch inserted had NULL in a column that main had replaced by one of the same name.

**Cause.** Columns were paired by tag alone, and the new column has another.

**Fix.** A column whose tag is on one side only is paired with such a column of its name on the other. If the types
differ, the table clashes.

**Test.** "a column that replaces another of its name takes the other side's values" in
`internal/sql/server/testdata/mergeidentity.txt`. It was seen to fail without the fix.

**Cost.** None.
