# A DATETIME parameter matches no computed TIME, and a DATE fails in a row or a call

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes that followed 49fb151c.

**How it showed.** `TIME(ts) = ?` found nothing. `(name, id) IN ((?, 1))`, `NULLIF(?, '')` and `dolt_tag(?)` were
refused. No release had it.

**Cause.** [Typed parameters](../typed-parameters.md) kept a date's type whatever its place.

**Fix.** A DATETIME becomes a TIME beside one, and a date a text among texts and as the argument of a procedure. A list
of rows is searched for dates too.

**Test.** `TestADateParameterYieldsToATimeOrATextBesideIt` in `internal/sql/server/parameters_test.go`.

**Cost.** Such statements are bound twice too. A text column that is compared with a date is compared as dates, and so
without its index.
