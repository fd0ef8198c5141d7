# Clients that try again lock the admin out of a full node

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test of users and rights, at 49fb151c.

**How it showed.** 200 workers retried after each error 1040, and the admin got that error too, before naming its user.

**Cause.** Any socket beyond 64 logins under way was turned away.

**Fix.** Further sockets wait in the listener's queue, in their order. They are turned away only once no socket has come or gone for 2 s.

**Test.** `TestALoginWaitsItsTurnWhileOthersAreUnderWayOnAFullNode` in `internal/sql/server`, seen to fail without the fix.

**Cost.** In such a crowd, error 1040 comes later.
