# UNSIGNED on a DECIMAL or a DOUBLE, ZEROFILL, and the places of DOUBLE(M,D) are ignored

- **Root:** 7
- **Grade:** 2
- **State:** fixed

**Found by** trying public bug reports on other systems, model-run, at 9cc68fa.

**How it showed.** A `DECIMAL UNSIGNED` took -15, and a `DOUBLE(8,2)` kept 1.239.

**Cause.** The engine's types have no room for these.

**Fix.** They are kept in the column's stored type, and every write heeds them. `ZEROFILL` gets error 1235.

**Test.** `TestANumberKeepsToWhatItsColumnDeclares` in `internal/sql/compat/fit_test.go`. The test as a whole was seen
to fail on the code of 9cc68fa.

**Cost.** A stored type may now end in `unsigned` or in places. Dolt and earlier releases read it, and ignore that part.
