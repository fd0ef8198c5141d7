# Under `unicode_ci` an upsert overwrites a row that has a space where the new one has a combining accent

- **Root:** 6
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of the fixes to SQL, at 5e2b6576, as a lead.

**How it showed.** An upsert of `RenéLee`, with its accent as a character of its own, changed the row `Rene Lee`.

**Cause.** Dolt's keys give a character without weight that of a space, so a unique key has one place for the two.

**Fix.** The write gets error 1235, which a `REPLACE` or an upsert does not take for a duplicate (`refuseLookAlike` in
`table/twins.go`). The second row cannot be stored in Dolt's format. A key on a prefix is not tested.

**Test.** `TestAKeyThatOnlyTheStoredOrderTakesForAnotherOverwritesNothing` in `internal/sql/compat/expansions_test.go`.

**Cost.** None.
