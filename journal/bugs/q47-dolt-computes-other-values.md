# Dolt computes other values from a clone, and pushed rows skip checks

- **Root:** 4
- **Grade:** 3
- **State:** fixed; the rest is a documented difference

**Found by** a model's reading of the journal, at 9cc68fa.

**How it showed.** Dolt rounds a 19-digit number in JSON, also in a generated column that it can push back. It does not test the
checks of a table with a virtual column. Nor does it heed the [attributes](dolt-index-strips-unsigned.md) that its types lack: it pushed
-15 in a `DECIMAL UNSIGNED`, 1.239 in a `DOUBLE(8,2)` and a fraction of a second in a `TIME`. An index and a scan agreed on such rows, and
they could be updated and deleted, but a search for the 1.24 that is shown missed the row.

**Cause.** Those are Dolt's own computations. A push is taken as the commits that it has, and their rows are not tested.

**Fix.** [A push is refused](../checking-a-push.md) if a column with a type note gains a value that the type cannot hold. The first objection was that one
such row in a database of Dolt's own would stop all its later pushes. But only RelayChain's SQL makes notes, and rows that the cluster has had are never held against a push.

Dolt's rounding of JSON and its skipped checks are its own, and [the guide](../../docs/guides/dolt.md#what-dolt-does-not-heed) has them. A mirror cannot refuse and
stay equal to its source, so it takes such rows. A client got them as stored, but `CONCAT`, `CAST` and `LIKE` rounded them. Now the text of a column's
value has its declared places only if that means the same number. To round it when it is read was weighed, but an index would still hold the stored value.
Comparisons of times, and unions, [followed later](mirrored-value-has-further-places.md).

**Test.** `TestAPushIsRefusedOnlyForANewValueThatItsColumnCannotHold` in `internal/sql/server/pushed_test.go`, and `TestAPushedValueMustFitAnAttribute` in
`test/dolt`, which runs Dolt. The latter was seen to fail without the check, and so was `TestAFloatWithFurtherPlacesIsSpeltAsItIsCompared` without its fix.

**Cost.** A push decodes the rows that it changes in such tables.
