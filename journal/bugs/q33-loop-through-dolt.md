# A loop through a Dolt server brings a deleted branch back

- **Root:** 4
- **Grade:** 2
- **State:** open

**Found by** a reading of the journal, and then an independent, model-run test of the Dolt connector and the change feed, at
9cc68fa.

**How it showed.** A followed Dolt server also replicated from a lagging replica. The log had create, delete, create.

**Cause.** Dolt makes roots of its own, so the mirror sees a lawful creation in its journal.

**Fix.** None yet.

**Test.** `TestALoopThroughDoltBringsNoBranchBack` in `internal/dolt/mirror/limits_test.go`, an expected failure.

**Cost.** None.

**Tries that failed.** Weighed, not built. Holding back every quick return at the same commit would break the promise that each
journalled change arrives. Dolt's remote-tracking refs name no cluster. Refusing fetches from the source's address would also
refuse the fetch that mends a restored source.

**Known issue.** If a followed Dolt server itself pulls from a lagging node of the cluster, a deleted branch can return. Never set
`@@dolt_read_replica_remote` on a source.
