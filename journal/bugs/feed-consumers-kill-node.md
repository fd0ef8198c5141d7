# Consumers that catch up with the feed kill the node

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 49fb151c.

**How it showed.** 400 consumers asked for pages of 50,000 changes at once.

**Cause.** Memory was checked once, before a page was built. All passed, and then grew together.

**Fix.** A page reserves its bytes from a pool as it grows, rows included, until it is sent. It ends early if they are taken, or gets 503 if
its first event does not fit.

**Test.** `TestAPageEndsEarlyWhileOthersHaveTheMemory` in `internal/node/httpapi`, seen to fail without the fix.

**Cost.** Shorter pages under pressure.

**Weighed, or tried and failed.** Waiting for the pool would keep each waiter's decoded event in memory.
