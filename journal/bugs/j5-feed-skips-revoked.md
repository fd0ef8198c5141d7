# A consumer that loses its grant for a moment is moved past changes, with no mark

- **Root:** 8
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of history and the change feed, at 9cc68fa.

**How it showed.** Its position moved on while its pages were empty.

**Cause.** What a user may not read was left out like anything unselected.

**Fix.** A query that names what the user may not read gets 403, whether or not that exists. Any query gets an event
with `rights_changed` where the user's own grants changed.

**Test.** `TestAConsumerOfTheFeedLearnsThatItsGrantsChanged` in `test/operations/feedrights_test.go`. It needs code that
came with the fix, and so was not run without it.

**Cost.** None.
