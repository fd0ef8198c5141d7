# After two columns exchange their names by copies, an edit to NULL is lost

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of merges across migrations, at 5d66cd27.

**How it showed.** Main copied `a` and `b`, and gave each copy the other's name. A branch set `b` to NULL in a row whose `a` was NULL. The merge kept the old value, now in `a`.

**Cause.** An edit of a replaced column passes if its namesake already has that value. And the rule for lost columns looked only at new rows.

**Fix.** Any edit of a column whose values have no sure home clashes.

**Test.** `TestAnEditToNullIsNotLostInANamesakeThatIsNullToo` in `internal/sql/compat`, seen to fail without the fix.

**Cost.** Such an edit needs `--column`, even if the namesake is its true home.
