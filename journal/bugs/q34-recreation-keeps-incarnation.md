# A mirror merges a delete and a re-creation, and may not even mark a gap

- **Root:** 4
- **Grade:** 2
- **State:** open

**Found by** a reading of the manual, and then an independent, model-run test of the Dolt connector and the change feed, at
9cc68fa.

**How it showed.** A branch that another cluster deleted and at once created again kept its incarnation. At the same commit
nothing showed at all.

**Cause.** The mirror compared roots, which have no incarnations.

**Fix.** Between two positions of another cluster it reads that cluster's change feed. A ref that was deleted there is renewed in
the same entry, and changes that cancel out mark a gap. A `file://` remote and a collected journal keep no record of such a
delete, so no fix is possible for them. A remote's table files do keep earlier roots as chunks, but a delete that leads back to an
earlier root adds no chunk, and a collection takes the others.

Both were shown with Dolt 2.3.0. From two copies of a `file://` remote, one had a branch deleted and then pushed with `-f` at another commit,
and the other had only that push. Every file, the manifest included, was then the same in name and bytes. Of two copies of a server, one had
a branch deleted and made again, the other had it forced, and both collected. In 4 of 4 runs they had the same root, and a collection keeps
only what the root reaches. To renew at every force across a gap would only trade the fault for deletes that never happened.

**Test.** `TestARefThatAnotherClusterCreatedAgainIsANewIncarnation` in `internal/dolt/mirror/renewals_test.go`. Seen to fail
without the fix. `TestWhatACollectionTookIsAGapAndNoRestore` shows the merge after a collection, and
`TestARecreationThatTheSourceKeepsNoRecordOfIsAForceInAGap` in `limits_test.go` asserts what is left: the
source then has the root and the chunks of a forced move.

**Cost.** One more request for each new root of another cluster.

**What is left** gives the right refs and rows, in an entry that is marked as a gap. [The guide](../../docs/guides/dolt.md#every-change-or-a-marked-gap)
and the promise say so.

**Checked again** by a second model-run reading, with Dolt 2.3.0, and the argument holds. A `file://` remote whose branch was deleted and pushed
again at the same commit had the same files, byte for byte, as one that nobody touched. So had one with a delete and a force, beside one with only
the force. To renew there invents a delete in one history, and not to renew misses it in the other. Only Dolt writes those files, so no addition to
our formats can tell them apart, and a mirror that is down meanwhile sees nothing else.

**Still open.** The brief promises every change, so a documented limit is no fix. That test ends in an expected failure.
