# A view over `shop.order` cannot be shown, and stops the dump of its database

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fix to dumped views](dumped-view-changes-meaning.md), at 50f847e. It
was never released.

**How it showed.** `SHOW CREATE VIEW` failed, and with it the dump. A result without an alias, such as
`count(shop.t.n)`, also had another name after the load.

**Cause.** A reserved word needs no quotes after a dot, and the fix dropped the database and the dot. A result without
an alias is named by its text, which the fix changed.

**Fix.** The table is quoted. If restating renames a result, the shown view lists its columns.

**Test.** `TestAViewMeansTheSameAfterADumpAndALoadElsewhere` and `TestARestatedViewKeepsTheNamesOfItsColumns` in
`internal/sql/server/dumpedviews_test.go`. Each fails without its part of the fix.

**Cost.** [Aliases have since replaced the list](view-with-unnamed-inner-result-stops-dump.md). With it, a view that kept a `*`, or had a result
whose text was over 64 bytes, listed no columns, so such a result could still be renamed.
