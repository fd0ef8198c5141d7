# A mirror that has lost its source goes on answering, even for `latest`

- **Root:** 4
- **Grade:** 2
- **State:** open

**Found by** a model-run test of mirrors, at 9cc68fa.

**How it showed.** With the source gone for longer than `max_staleness`, every read passed, so a branch that was deleted there is
served for ever.

**Cause.** Staleness is measured to the primaries, and only the leader knows of the source.

**Fix.** None yet.

**Test.** `TestAMirrorWithoutItsSourceIsStale` in `test/operations/mirrors_test.go`, an expected failure.

**Cost.** None.

**Tries that failed.** [The unreleased work](../unreleased/decisions-in-the-log.md) recorded a stale mark in the log, and every
node then refused that database. In its last storm 399 reads were refused for that mark with the source in reach, for a cause that
was not found. So it was not taken as it is.

**Known issue.** A mirror that is paused or has lost its source goes on serving what it has, so a branch that was deleted at the
source stays. Act on the `mirror` finding and its alert.
