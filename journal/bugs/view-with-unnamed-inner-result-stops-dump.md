# A shown view renames a result of its derived table, and the dump stops

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of [the fixes to dumped views](view-of-reserved-name-stops-dump.md), at
2645b6a. It was never released.

**How it showed.** `SELECT * FROM (SELECT shop.t.n+1 FROM shop.t) d` could not be dumped: error 1054.

**Cause.** The star is stored as the inner result's name, which is its text. Restating changed that text, and the
earlier mend kept only the names of the view's own columns.

**Fix.** In a view that is restated, each result without an alias first gets its text as one, at any depth. That
replaces the list of columns.

**Test.** `TestAViewMeansTheSameAfterADumpAndALoadElsewhere` in `internal/sql/server/dumpedviews_test.go`. Its new cases
fail without the fix.

A text of over 64 characters cannot be an alias. Such a result of a new view is called `Name_exp_N`, as in MySQL, before its
stars are spelt out (`TestAViewWithALongUnnamedResultCanBeDumped`).

**Cost.** In a view of an earlier release such a result has no alias, and a dump may still rename it. If another query reads it by
that name, the dump or its load fails aloud. Creating the view again mends that.
