# Behind a relay's NAT, a token gets a certificate for that relay's host

- **Root:** 3
- **Grade:** 1
- **State:** fixed

**Found by** a test of users, grants, protections and the Dolt connectors, model-run, at 9cc68fa.

**How it showed.** A joiner that the primary saw at the relay's address got a server certificate for it.

**Cause.** The host was compared only with the caller's address.

**Fix.** The host of a listed node is never certified, except on loopback. Nor is any while the leader does not know
where some listed node is.

**Test.** `TestNoCertificateHasTheHostOfAListedNode` in `internal/node`. It tests a new function; the same steps on real
processes fail on 9cc68fa and pass now.

**Cost.** A replica that joins on a listed node's machine, or while a listed node has not reported to the leader, gets
no certificate for its host.
