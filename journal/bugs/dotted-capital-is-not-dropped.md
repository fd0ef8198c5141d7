# DROP leaves a table or a database whose name has an İ

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** ``DROP TABLE IF EXISTS `İller` `` succeeded, and left the table. A comparison with another capital
then showed that an `ALTER` which rewrites a table dropped such a column from its primary key.

**Cause.** The planner lowers `İ` to `i`, and `strings.EqualFold` does not pair the two.

**Fix.** `reflog.SameName` compares every name that comes from the planner. The closest spelling is tried first, since
`İl` and `il` may both be stored. A rewrite keeps each key column that the table still has.

**Test.** `TestADottedCapitalIsALetterLikeAnyOther` in `internal/sql/server/dottednames_test.go`.

**Cost.** A new table cannot differ from another only by `İ` for `i`.
