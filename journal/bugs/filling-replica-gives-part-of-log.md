# A new replica gives a part of `relaychain_log` for the whole

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of operations, at db34dfc.

**How it showed.** For 9 s a ready replica counted 0 of 800 deletes, even with `latest`.

**Cause.** Only a range with a lower bound asked whether the node had yet to fill in its log. One from the beginning got
what the node had, with a warning.

**Fix.** Every scan asks. Going forwards it does so at once. Going backwards it does so when it leaves the entries that
the node has unbroken, so `ORDER BY position DESC LIMIT 1` still answers.

**Test.** `TestANodeThatIsFillingInItsLogGivesNoPartOfItForTheWhole` and `...GivesItsLastChange` in
`internal/sql/server/floor_test.go`.

**Cost.** Such a query gets error 1297 until the log is filled in.
