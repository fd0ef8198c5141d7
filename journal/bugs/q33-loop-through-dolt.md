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

A tag has no tracking ref, and was first thought to look like one that a user makes again. But a tag's chunk holds the
millisecond of its making. So one that returns within those 10 minutes at an address that the cluster has is a copy, and
pauses the mirror. With Dolt, such a loop brought a tag back before and pauses now, and 20 tags that were made again at
once were all followed.

**Tries that failed.** A marker among the refs that nodes serve is not copied: Dolt skips all but branches and tags.
Refusing fetches from the source's address would also refuse the fetch that mends a restored source.

**What is left.** A branch may have its tracking ref from an earlier pull, and a collection takes the
trace. The journal is then that of a user who makes the ref again, which must be followed. To pause whenever a tracking ref is
already at that commit was weighed. Deleting a branch and checking it out again from its remote does just that, within seconds, so an
everyday act would make the database stale.

The journal does have one more trace. To set a tracking ref that is in place, Dolt 2.3.0 writes the same root again. So the loop leaves three
root records: the branch, its working set, and a repeat. Fourteen ways of making a deleted branch again were then recorded. `dolt_checkout`
and a forced `dolt_push` left exactly those three, and with `dolt_pull`, `dolt_fetch` or `dolt_reset('--hard', 'origin/topic')` they were
followed by one more. A script that deletes a branch, checks it out and pulls is everyday use, and must be followed. So no rule on the journal
can stop the one and pass the other.

**Test.** `TestALoopThroughDoltBringsNoBranchBack` in `internal/dolt/mirror/echoes_test.go`, which was the expected
failure, as was `TestALoopThroughDoltBringsNoTagBack`. `TestALoopThroughDoltBringsNoPulledBranchBack` in `limits_test.go` is
the one for what is left.

**Cost.** Such a return arrives 250 ms late. A user who creates a deleted branch again and pushes it within that time
leaves the same trace, and pauses the mirror. So may one who pushes within 2 s while the mirror is behind. So does one who
pushes or fetches the very tag that was just deleted.

**Known issue.** If a followed Dolt server itself pulls from a lagging node of the cluster, a deleted branch that it has
pulled before can return. So can any ref if the source collects meanwhile, or if that node lags by over 10 minutes. Never set `@@dolt_read_replica_remote` on a source.
