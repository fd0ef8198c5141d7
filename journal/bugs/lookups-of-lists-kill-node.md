# A crowd of lookups by lists kills a replica

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of nodes under a cap on memory, at 10173b19.

**How it showed.** 600 clients of a read-only user each sent one `WHERE id IN (4,000 keys)` to a table that exceeded the cache. With a `memory_limit` of 512 MiB and a cap of 1 GiB, the replica died.

**Cause.** That of [listed-lookups-kill-node](listed-lookups-kill-node.md).

**Fix.** The same. The replica now peaks at 552 MB.

**Test.** The same.

**Cost.** The same.
