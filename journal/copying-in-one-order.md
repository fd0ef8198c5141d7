# Copying in one order

**Problem.** When a whole tree starts empty, each relay passes up the requests that it cannot answer yet, so all tiers should end together.
With four hops of 100 Mbit/s and 150 MB they took 1.65, 1.73 and 1.79 times one link's time, against a target of 1.5.
The runs are `bench --scenario empty-tree --branches 1000`, each on a machine of 8 cores that ran nothing else.

| Change | Whole, over one link's time | What it showed |
|---|---|---|
| The benchmark waits 3 s after wiping | 21.9 to 24.6 s, as before | The first answer fell from 3.3 s to 0.5 s. That had been the wait for the names of the wiped nodes. **I had expected those 3 s off the copy too** |
| A batch keeps its place in the crawl | 1.62, and once 2.05 | In the slow run the top link carried 321 MB for 169 |
| The same with 2 branches | 1.08 | With one root the order was the same everywhere, so the order was the cause |
| One root is finished first, and a batch is published before others are woken | 1.06 to 1.35 in nine runs, and 24 s in three | In those three every link carried 280 MB or more |
| An empty node waits for an offer before it subscribes | **1.07 to 1.18 in eighteen runs** | |

There were three faults.

1. **The order depended on timing.** A crawl was a stack, onto which 32 workers pushed children as their answers came. Four nodes thus wanted four different
   parts of the data, and shared the top link between them. Now a batch's children go where the batch was. That alone was not enough: a thousand branches share
   their tables, and whichever branch came first decided where a table stood. So a crawl of many roots finishes one before it starts the rest, which costs one more descent.
2. **A relay fetched chunks twice.** Those of its own batch could not be read until the batch ended, and the batch might be waiting for another load.
   A request from below then found them neither on their way nor on the node.
3. **An empty node could replay the log by accident.** Below a relay that was empty too, it subscribed at position 0. If the relay's first entry came before its
   offer, the node replayed everything, and the shipments crossed each link beside the copy. I inferred this from the bytes and the code, and did not trace it.
   It had struck three of seven fresh clusters, and struck none of sixteen after the change.

**Not built:** letting a relay's own copy give way to the requests that it passes up. The lowest node would then set the order for all. But the relay would
depend on its cache for what had passed, so with more data than `disk_cache` it would fetch everything again.

**It did nothing for a wide tree.** With 50 empty replicas under each empty relay, 1,030 nodes were whole after 175 s before these changes and 170 s after them.
The relays' own copies stalled while they read through for their replicas; see [real-machines](real-machines.md). The cause was not found.

**Left.** Only the first root is in order. Several large databases that share nothing may still be copied in different orders, which was not measured.
