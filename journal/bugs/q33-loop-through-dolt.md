# A loop through a Dolt server brings a deleted branch back

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** a reading of the journal, and then an independent, model-run test of the Dolt connector and the change
feed, at 9cc68fa.

**How it showed.** A followed Dolt server also replicated from a lagging replica. The log had create, delete, create.

**Cause.** Dolt makes roots of its own, so the mirror sees a lawful creation in its journal.

**The first fix.** By `read_replica_database.go`, Dolt creates such a branch and then points a remote-tracking ref of its name at
the same commit. So the return of a branch that was deleted in the last 10 minutes, at a commit that the cluster has,
waits 250 ms for the next roots, and the mirror pauses if they have that trace.

A tag has no tracking ref, and was first thought to look like one that a user makes again. But a tag's chunk holds the
millisecond of its making. So one that returns within those 10 minutes at an address that the cluster has is a copy, and
pauses the mirror. With Dolt, such a loop brought a tag back before and pauses now, and 20 tags that were made again at
once were all followed.

**Tries that failed.** A marker among the refs that nodes serve is not copied: Dolt skips all but branches and tags.
Refusing fetches from the source's address would also refuse the fetch that mends a restored source.

**What that left.** A branch may have its tracking ref from an earlier pull, and a collection takes the
trace. The journal is then that of a user who makes the ref again, which must be followed. To pause whenever a tracking ref is
already at that commit was weighed. Deleting a branch and checking it out again from its remote does just that, within seconds, so an
everyday act would make the database stale.

The journal does have one more trace. To set a tracking ref that is in place, Dolt 2.3.0 writes the same root again. So the loop leaves three
root records: the branch, its working set, and a repeat. Fourteen ways of making a deleted branch again were then recorded. `dolt_checkout`
and a forced `dolt_push` left exactly those three, and with `dolt_pull`, `dolt_fetch` or `dolt_reset('--hard', 'origin/topic')` they were
followed by one more. A script that deletes a branch, checks it out and pulls is everyday use, and must be followed. So no rule on the journal
can stop the one and pass the other.

**The second fix** takes its evidence from the cluster, since a loop needs a node that gave the ref to a Dolt client. Each node reports how long ago it last
served a mirror's refs. A return pauses the mirror if the source has the tracking ref, whether old or new, and some node has served within a minute of
the mirror's last sync, or does not report within 5 s that it has applied the delete. A node that has been silent for longer than it may answer is left out.
Only lengths of time travel, so no two clocks are compared. A delete is watched until all nodes have had it for a minute, in place of the 10 minutes. After a
collection the tracking ref may be gone, since Dolt drops it at its next pull, so any return to where the branch has been counts then.

| Weighed and not built | Why |
|---|---|
| The nodes' word alone, without tracking refs | Each re-creation at a known commit would wait for all reports, about a second, and would pause the mirror on any cluster with Dolt clients, or with a replica that has just died. Bots do that all day |
| Whether a node served after the source's time of the delete | It compares Dolt's clock with each node's, and a pull that began before the delete ends after it |
| The position of the last root served, without a time | One clone a month ago would count against every older branch |

**Test.** `TestALoopThroughDoltBringsNoBranchBack`, `TestTheNodesDecideWhetherAPulledBranchReturnsByALoop` and `TestACollectionHidesNoLoop` in
`internal/dolt/mirror/echoes_test.go`, `TestALoopThroughDoltBringsNoTagBack`, and `TestATrackedBranchReturnsOnlyIfNoNodeHasGivenItOut` in `test/dolt`. The
second holds the case of the expected failure.

**Cost.** The return of a lately deleted branch arrives 250 ms late, or about a second if the source tracks it. On a cluster that Dolt clients fetch from, a user who
deletes a branch and soon checks it out again from a remote, or pushes it at once, pauses the mirror. So does a bot that deletes a branch and makes it again at the
same commit in the moment that a collection hides. On other clusters these are followed, and some of them paused it before.
