# A column that is added later changes what a view means

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test that followed public reports on other systems, at 49fb151c.

**How it showed.** After `ADD COLUMN name`, a view with a `NATURAL JOIN` or a bare name in a subquery lost its rows. One
with a plain join got error 1052.

**Cause.** A view is stored as its text, in which only stars were spelt out.

**Fix.** A new view's bare names get their tables wherever another is in reach. `NATURAL` becomes `USING`, and an alias
in `GROUP BY` or in an expression of `ORDER BY` becomes its result. A view that Dolt or an earlier release made keeps
its text, since nothing says what it meant then.

**Test.** `TestAViewMeansWhatItMeantWhenItWasMade` and the seeded `TestAViewOfAGeneratedSubqueryHasItsRows` in
`internal/sql/compat/viewnames_test.go`.

**Cost.** `SHOW CREATE VIEW` gives the restated text.
