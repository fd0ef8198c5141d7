# The dashboard names healthy nodes, and loses a dead one

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run test of 9cc68fa.

**How it showed.** A search missed a replica that died before an election. A paused leader gave "no answer" for a
healthy node, and headlines led with healthy causes.

**Cause.** A new leader has no address for a node that it never heard. A late status was taken for a dead node.

**Fix.** The page keeps the addresses that it has seen and says when some are unknown, asks `/healthz` while a status is
late, and leads with the nodes in trouble.

**Test.** The tests in `internal/node/httpapi/headlines_test.go`. They were seen to fail without the fix.

**Cost.** None.
