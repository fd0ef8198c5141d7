# A relay behind a slow line leaves one sound parent after another, and shuns them afterwards

- **Grade:** 3
- **State:** fixed

**Found by** the simulator. It was [first mended in unreleased work](../unreleased/81774e5b/bugs/relay-shuns-a-blameless-upstream.md).

**How it showed.** Behind a line of 15 kB/s, a relay changed its parent 13 times in 40 s. Once it had caught up, it kept a borrowed parent for up to a minute more.

**Cause.** The parent's offers waited behind its own shipments, so it counted as silent. The next parent began the same part again.

**Fix.** Once the line is known to be full, arriving bulk counts as hearing from the parent. A node that has left five parents in a row avoids
none of them once it has caught up.

**Test.** `TestARelayKeepsAParentWhoseShipmentsDelayItsOffers` in the simulator, and `TestANodeThatFoundEveryParentSlowShunsNoneOnceItKeepsUp` in
`internal/replication/protocol`. Both were seen to fail without the fix.

**Cost.** On a full line, a paused parent is noticed 1.5 s later.
