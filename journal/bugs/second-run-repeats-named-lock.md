# The second run of a statement repeats its calls of `GET_LOCK` and `RELEASE_LOCK`

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of transactions, at 49fb151c.

**How it showed.** After a clash, `UPDATE ... AND GET_LOCK(...)` held its lock twice, and `UPDATE ... AND
RELEASE_LOCK(...)` changed no row.

**Cause.** The calls of the first run were not undone.

**Fix.** Until a statement ends its takes can be undone, and one that writes releases nothing (`engine/lockcalls.go`).
So its write has also landed before the next holder reads. Running such a statement only once would have given error
1213 to what had worked.

**Test.** `TestOnlyTheLastRunOfAStatementTakesAndReleasesNamedLocks`.

**Cost.** A write holds a lock that it releases until its own end.
