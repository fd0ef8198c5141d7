# A replica that starts waits for a paused relay, although its other relay runs

- **Grade:** 3
- **State:** fixed

**Found by** a storm on real machines, in [unreleased work](../unreleased/faults-on-real-machines-with-datagrams.md). The cause was found later, by pausing
the relay at each moment of a start in the simulator.

**How it showed.** Six replicas that started 0.3 s before one of their relays was paused took 7 s to be ready. In the simulator that was 5.8 s, and 33 s for
an empty replica.

**Cause.** The replica changed its parent after 2 s. But its join, or its snapshot, stayed with the paused relay until it timed out.

**Fix.** A join, a snapshot or a backfill is called off once its upstream has been silent for 2 s and the node has another sound parent. That time doubles
with each in a row, so a snapshot that fills its link still ends.

**Test.** `TestAReplicaThatStartsDoesNotWaitForARelayThatIsThenPaused` in the simulator, seen to fail without the fix.

**Cost.** A snapshot whose source pauses for over 2 s begins again elsewhere.
