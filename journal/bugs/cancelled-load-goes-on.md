# A load by hash that its asker has called off goes on at the source

- **Root:** 1
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of [the fix for deletes during a fill](deletes-starve-replica-fill.md).

**How it showed.** It was only reasoned: after a change of `keep` or a delete, up to 8,192 chunks still cross the link, and are
thrown away.

**Cause.** No frame ended a request.

**Fix.** The frame that ends a shipment also ends a request, and a relay passes that on. An earlier release ignores it. A request
that only ran out of patience, and a query's single chunk, are left alone, since a relay's cache then serves the next try.

**Test.** `TestALoadThatIsCalledOffEndsAtEachSource` in `internal/replication/transfer`, seen to fail without the fix.

**Cost.** None.
