# A mirror that has lost its source goes on answering, even for `latest`

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** a model-run test of mirrors, at 9cc68fa.

**How it showed.** With the source gone for longer than `max_staleness`, every read passed, so a branch that was deleted
there is served for ever.

**Cause.** Staleness is measured to the primaries, and only the leader knows of the source.

**Fix.** The leader records a mark in the log, and every node refuses that database's refs. It counts only the time in
which the mirror is paused, fails for a cause outside the cluster, or has a request out with no answer, and it counts in
its own ticks. A connection's own bound and `serve_without_proof` accept a stale mirror as they accept a stale node, and
an admin may still fetch.

**Tries that failed.** [The unreleased work](../decisions-in-the-log.md#the-first-version) counted all time since the last
finished round. Its last storm refused 399 reads with the source in reach. That tree was run again. A storm of 6 minutes
on 9 nodes, a frozen leader and starved voters gave no mark. But with 100 ms between the voters and 68 deletes a second
in another database it refused 181 reads in 20 s with the same message: [the mirror's creation of a branch
starved](deletes-elsewhere-starve-creation.md), and that time was put down to the source. The storm had many deletes and
slow commits, so this is the likely cause, though its logs are gone. Both faults are mended here, and the same run
refuses nothing.

**Test.** `TestAMirrorWithoutItsSourceIsStale` in `test/operations/mirrors_test.go`, which was the expected failure, and
the tests in `internal/dolt/mirror/contact_test.go`.

**Cost.** Availability: an outage of the source, or a pause, of over `max_staleness` takes that database off every node
that has not chosen old data. An outage makes two more entries.
