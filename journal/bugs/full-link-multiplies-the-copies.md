# On a full link, the copies that enter a region grow with its replicas

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model-run storm with nine replicas and their relay behind a line of 2 MB a second, whose bursts wrote more than that.

**How it showed.** A relay that returned stayed stale for 110 s, and its replicas refused reads. That was put down to the relay's one
connection against the replicas' many, and the cure was to be that an upstream serves relays first. Counting the line's bytes by node and
service showed something else: every replica took its own copy, minutes after the last fault. No priority would have ended that.

**Causes and fixes.** Each row has a test in the simulator's region of twelve replicas. The figures are from there.

| Cause | Before | Fix |
|---|---|---|
| Queries did not use the courier, and preferred a far upstream to a near relay with a gap | 11.7 copies | They ask the courier, and never a far upstream first |
| A relay or courier that waited behind the link counted as stalled. Each replica then asked from afar, and kept it waiting | 22.6 commits' bytes for 13 | It says that it is queued, and the region's only entrance is then borne |
| Each wiped replica took a first copy from afar | 4 copies for 4 | It loads from a courier that has the data. One that lacks it serves only its like |
| Siblings that had left a slow far parent at different moments never met again, since nobody dials while its parent is sound | 3 couriers, and behind for good | They keep in touch with the upstreams that rank higher |
| A refused courier went on taking its copy, and refusals outlived it | part of the same | The courier with the most takers has precedence. A refusal for delay ends with the courier's term |
| A node that caught up took its bundles with its entries, so on a full link it never reached the courier, or the head | stale | Entries go first there too |

Each sibling that caught up was at first still sent one window of bundles, by each upstream that it tried. It now gets none.

Two smaller leaks have no test of their own. Between two couriers every sibling took itself for one, and asked for up to 32 MB. And a shipment that
the courier had dropped was fetched from afar, where its chunks were next door.

| The storm, one rough run each | Violations of "Available" | The line after the last fault |
|---|--:|---|
| With the first three fixes | 2,838 | full, with 6 to 9 takers |
| With five | 3,316 | full, with 4 to 6 |
| With all | 11 | 3 takers, then idle |

So the last fix did the most. I had thought of it first, and put it off as a cure for the relay alone.

Sending "queued" in place of "alive" brought out an older fault. A source that had never said "alive" had been idle for a time so negative that it wrapped
round, and so it counted as stalled after a second. The storms above still had that.

**Not chosen.** A returning relay could fill in from its own replicas, so that nothing crosses twice. It would hold whole chunks in place of deltas,
and its log would have no bundles for that time.

**Left.** While a relay refills, it and one courier for each far upstream in use share the link, and reads of new data wait for that. Without a
relay, an empty replica still takes its own snapshot of the refs, and its own old entries.
