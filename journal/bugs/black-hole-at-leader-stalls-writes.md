# When large packets are dropped at the leader, a write stalls for 12.6 s

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of db34dfc, with packets of over 1,400 bytes dropped at the leader's peer port.

**How it showed.** A write of 3 kB through another voter got error 1180 after 10 s, and its repeat took 2.6 s more.

**Cause.** The write jammed one link, and heartbeats passed. A command is not sent again while it may be on its way, and that
time grew as fast as the clock. The leader's other link was idle and looked sound, so nobody stood against it.

**Fix.** Four changes. The table has the slowest of 12 simulated seeds, with three and five voters; 3.9 s is where a run gives up.

| Change | Without it: all links into the leader | Only the writer's link |
|---|--:|--:|
| With all | 1.85 s | 1.85 s |
| While one of the leader's links is late, echoes to it carry 2 kB, so that the others jam too | over 3.9 | 1.85 |
| A leader that has had no echo from a majority for 1 s, with few bytes on its links, is tried at once and not after 2 s | 3.08 | 1.85 |
| A command is sent again when its link is first gone round | 1.85 | over 3.9 |

With real packets the write takes about 1.7 s. Four writers on one branch still took 3.3 s: they ask the leader's queue, whose
connection jammed first, and then waited 1 s for a handshake that could not pass. The fourth change waits a quarter of that
for a connection that replaces a broken one, and they take 2.7 s.

Padding every echo would be simpler, and find the fault before any write does. It would cost 10 kB a second on each link
for ever.

**Test.** `TestAWriteGetsPastLinksThatDropLargePackets` in `internal/primary/consensus`.

**Cost.** A group in which one voter is over 200 ms further from the leader than another pays those 10 kB a second.
