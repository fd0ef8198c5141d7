# A full primary refuses the writes of an idle follower

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of the real programs, at 10173b19.

**How it showed.** Readers filled `max_connections` on the primary that a follower used, and each write at that follower got 1040. A user's
`--connections` gave 1226 alike.

**Cause.** A voter counted each errand among its own clients' connections.

**Fix.** It counts errands apart, against the same limits (`replication/uplink/serve.go`).

**Test.** `TestAUsersConnectionsToAPrimaryLeaveRoomForItsWritesAtAFollower`.

**Cost.** A voter may have as many errands under way as it has connections, besides those.
