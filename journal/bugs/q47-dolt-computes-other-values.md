# Dolt computes other values from a clone, and pushed rows skip checks

- **Root:** 4
- **Grade:** 3
- **State:** open

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** Dolt rounds a 19-digit number in JSON, also in a generated column that it can push back. It does not test the
checks of a table with a virtual column. Nor does it heed the [attributes](dolt-index-strips-unsigned.md) that its types lack: it pushed
-15 in a `DECIMAL UNSIGNED`, 1.239 in a `DOUBLE(8,2)` and a fraction of a second in a `TIME`. An index and a scan agreed on such rows, and
they could be updated and deleted, but a search for the 1.24 that is shown missed the row.

**Cause.** Those are Dolt's own computations. A push is taken as the commits that it has, and their rows are not tested.

**Fix.** None, and none was built. What Dolt computes in its own clone cannot be changed from here. A pushed row cannot be
corrected, since its commit's hash covers it, so all that a node could do is refuse the push. That would do more harm than the
bug, as it did for [a push that erases a column's attributes](dolt-index-strips-unsigned.md).
A Dolt server that replicates by `@@dolt_replicate_to_remote`, or `dolt backup sync`, looks like any other push.
One such row in a database of Dolt's own would be in each later push too, and Dolt only logs their failure, so the copy
would stop following for good. A mirror could not refuse at all and stay equal to its source.

**Test.** `TestARowThatComesFromDoltKeepsItsTablesChecks` in `internal/sql/server`, an expected failure. Dolt 2.3.0 was seen to
push such a row.

**Cost.** None.

**Known issue.** Dolt rounds very long numbers in JSON, skips some checks, and heeds neither `UNSIGNED` on a `DECIMAL` or a `DOUBLE`, the
places of a `DOUBLE(8,2)`, nor the whole seconds of a `TIME`. Rows that it pushes are not tested or rounded again. Write such tables through RelayChain's SQL.
