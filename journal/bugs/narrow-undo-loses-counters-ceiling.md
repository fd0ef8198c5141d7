# After a dropped database is undone by a narrow pattern, a promotion generates keys again

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the operator's tools, at 34803198. 49fb151c has it too.

**How it showed.** After `DROP DATABASE` and `undo atlas/main`, key 7 was generated. After a promotion that lost nothing, so were 4 to
8.

**Cause.** [The ceilings came back](undone-drop-loses-counter-ceiling.md) only if the pattern named the whole database.

**Fix.** The pattern no longer matters (`undo/counters.go`).

**Test.** `TestADatabaseComesBackWithTheLastCeilingsOfItsCounters`, seen to fail with the narrow pattern.

**Cost.** None.
