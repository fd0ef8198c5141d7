# `forget` of a pattern passes over a joined replica that is stopped

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of the operator's tools, model-run, at 9cc68fa.

**How it showed.** `forget 'web.*'` named only the running replica. The stopped one came back and read later rows.

**Cause.** The pattern was expanded against the roster, which a joined replica leaves when it stops.

**Fix.** The pattern itself is recorded with a position, and covers every name that was given out until then. See [the
design](../decisions-in-the-log.md).

**Test.** `TestAPatternForgetsJoinedReplicasThatHaveStoppedAndNoLaterOnes` in `test/operations/decisions_test.go`. It
fails on the program of 9cc68fa.

**Cost.** A name that joins later under such a pattern has a longer suffix.
