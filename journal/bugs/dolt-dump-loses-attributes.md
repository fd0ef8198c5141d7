# A table that is loaded from a `dolt dump` lacks `UNSIGNED`, places and whole seconds

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of Dolt's tools, as a lead.

**How it showed.** After the load, a `DECIMAL(8,2) UNSIGNED` was signed, and had `[RelayChain type: decimal(8,2) unsigned]` for a comment.

**Cause.** Dolt dumps the type as it prints it, and [the note](dolt-index-strips-unsigned.md) as a comment. `CREATE TABLE` kept both as given.

**Fix.** `CREATE TABLE` reads a note as a stored schema's is read: only if the declared type is what Dolt makes of the noted one.

**Test.** `TestANewTableTakesItsTypesFromTheNotesInADumpOfDolts` in `internal/sql/compat/dumpedtypes_test.go` fails without the fix.
`TestTypesOutlastADumpOfDolts` in `test/dolt/attributes_test.go` runs Dolt.

**Cost.** A value that [Dolt let in](q47-dolt-computes-other-values.md) against the type is now rounded or refused in the load.
