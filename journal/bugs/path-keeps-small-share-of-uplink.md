# Of paths that share an uplink, one can keep too small a share

- **Grade:** 3
- **State:** open

**Found by** [loops of the tests](../tests-that-fail-now-and-then.md), at 55d2a0c8.

**How it shows.** Six simulated paths begin to send 400 kB within microseconds of each other. In a rare order of their first packets, each round
takes up to 334 ms in place of 255. No more bytes are sent, and nothing is lost. It was not seen on real links.

**Cause.** It was not traced. Probably a path measures too low a capacity, and [nothing pulls unequal shares together](../datagrams-under-the-connections.md).

**Fix.** None was aimed at it. Since [the gauge has a ceiling](../the-wires-share-of-the-tail.md#the-gauges-ceiling), the first order that showed it passes, and is a plain
test. That is no cure: 2 of 150 random orders still miss the limit, with 289 and 293 ms.

**Test.** The expected failure `TestPathsThatShareAnUplinkFillItInAnyOrder` in `internal/replication/datagram` has one such order.
