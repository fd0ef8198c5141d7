# A clone whose connection is reset once succeeds with two positions mixed

- **Root:** 4
- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run test of users, grants, protections and the Dolt connectors, at 9cc68fa.

**How it showed.** The clone's main was one commit, and its tables the next.

**Cause.** The node knew a client's root only by its socket, and listed the present root on a new one.

**Fix.** The answer that locates a root's chunk has that root as the protocol's token, which Dolt sends back. Without a token or a known socket the clone fails.

**Test.** `TestACloneKeepsItsRootThroughAReconnection` in `internal/dolt/remote/leftovers_test.go`. Seen to fail without the fix.

**Cost.** Two more fields of Dolt's protocol are used.

**Tries that failed.** Giving the token with the root itself. Dolt clones through a copy of its store, which starts without one, so the clone failed.
