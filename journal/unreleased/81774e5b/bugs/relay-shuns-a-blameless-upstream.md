# A relay that has caught up shuns its own upstream for a minute

- **Root:** 10
- **Grade:** 3
- **State:** fixed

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

The cause of the changes [was found later](../behind-a-full-line.md#why-826f1151-failed), and that commit is back.
