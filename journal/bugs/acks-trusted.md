# A peer's acks could set any rate for its datagrams

- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of the code, at 49fb151c.

**How it showed.** In a simulated link, an ack that claimed 10^17 bytes was taken as a measurement.

**Cause.** The counts and times of an authentic ack were not checked.

**Fix.** An ack is dropped if it counts more than was sent, or less than before, or has a negative time. If all are like that, the path goes back to TCP.
The window that a caller names only lowers what is sent.

**Test.** The seeded `TestNoAckClaimsMoreThanWasSent` in `internal/replication/datagram`, seen to fail without the fix.

**Cost.** None.
