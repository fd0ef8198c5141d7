# A loop through a Dolt server brings a deleted branch back

- **Root:** 4
- **Grade:** 2
- **State:** partly fixed

**Found by** a reading of the journal, and then an independent, model-run test of the Dolt connector and the change
feed, at 9cc68fa.

**How it showed.** A followed Dolt server also replicated from a lagging replica. The log had create, delete, create.

**Cause.** Dolt makes roots of its own, so the mirror sees a lawful creation in its journal.

**Fix.** By `read_replica_database.go`, Dolt creates such a branch and then points a remote-tracking ref of its name at
the same commit. So the return of a branch that was deleted in the last 10 minutes, at a commit that the cluster has,
waits 250 ms for the next roots, and the mirror pauses if they have that trace.

**Tries that failed.** A marker among the refs that nodes serve is not copied: Dolt skips all but branches and tags.
Refusing fetches from the source's address would also refuse the fetch that mends a restored source.

**What is left.** A tag has no tracking ref, a branch may have its own from an earlier pull, and a collection takes the
trace. The journal is then that of a user who makes the ref again, which must be followed.

**Test.** `TestALoopThroughDoltBringsNoBranchBack` in `internal/dolt/mirror/echoes_test.go`, which was the expected
failure. `TestALoopThroughDoltBringsNoTagBack` in `limits_test.go` is the one for what is left.

**Cost.** Such a return arrives 250 ms late. A user who creates a deleted branch again and pushes it within that time
leaves the same trace, and pauses the mirror. So may one who pushes within 2 s while the mirror is behind.

**Known issue.** If a followed Dolt server itself pulls from a lagging node of the cluster, a deleted tag can return,
and so can a branch that it has pulled before. Never set `@@dolt_read_replica_remote` on a source.
