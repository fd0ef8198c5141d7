# A `GET_LOCK` that is killed fails, and yet holds its lock

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of SQL, at 49fb151c.

**How it showed.** About 1 in 20 calls that got error 1317 from `KILL QUERY` kept the lock.

**Cause.** The statement looked at its context again after the function had run, and only edits were undone.

**Fix.** A statement that fails gives back the locks that it took (`engine/lockcalls.go`).

**Test.** `TestAnInterruptedStatementLeavesItsSessionAsItWas`.

**Cost.** None.
