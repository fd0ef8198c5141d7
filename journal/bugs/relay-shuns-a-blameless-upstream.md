# A relay behind a slow line leaves one sound parent after another, and shuns them afterwards

- **Grade:** 3
- **State:** fixed

**Found by** the simulator. It was [first mended in unreleased work](#the-first-mend).

**How it showed.** Behind a line of 15 kB/s, a relay changed its parent 13 times in 40 s. Once it had caught up, it kept a borrowed parent for up to a minute more.

**Cause.** The parent's offers waited behind its own shipments, so it counted as silent. The next parent began the same part again.

**Fix.** Once the line is known to be full, arriving bulk counts as hearing from the parent. A node that has left five parents in a row avoids
none of them once it has caught up.

**Test.** `TestARelayKeepsAParentWhoseShipmentsDelayItsOffers` in the simulator, and `TestANodeThatFoundEveryParentSlowShunsNoneOnceItKeepsUp` in
`internal/replication/protocol`. Both were seen to fail without the fix.

**Cost.** On a full line, a paused parent is noticed 1.5 s later.

## The first mend

This is the record from `81774e5b`, [which was not released](../unreleased/README.md#after-49fb151c). The tests that it names are that tree's.

**Found by** `TestReplicasLeaveARelayThatAdvancesTooLateForThem` in the simulator, which failed in 7 of 96 runs.

**How it showed.** Behind a line of 15 kB/s, a relay took five minutes for its backlog, and found one parent after another too slow. Once it had caught up,
it kept a borrowed parent for up to a minute more.

**Fix.** A node that has left five parents in a row had a slow line of its own. So once it has caught up, it avoids none of them. And 826f1151, which sent
entries first from the start of each subscription on a full line, was taken back with its test.

| | Failed | Converged at, simulated s (the limit is 381) |
|---|--:|---|
| Before | 7 of 96 | |
| Forgiving after three *busy* parents | 17 of 253 | |
| Forgiving after any five | 2 of 75 | 276 to 371 |
| The same without 826f1151 | 0 of 80 | 280 to 313 |

Taking that commit back was not measured by itself.

The cause of the changes [was found later](../unreleased/81774e5b/behind-a-full-line.md#why-826f1151-failed), and that commit is back.
