# What the disk cache keeps

The first disk cache dropped its oldest sixteenth whether or not that was hot, spent a Go map entry with a pointer and a second copy of
the address on each chunk, wrote under the lock that readers need, and began empty at each start. A replica is meant to have 200 GB of it.

## No library

Of the Go modules that I looked at by name, Otter, Ristretto, BigCache and fastcache keep their values in memory, and Pebble has no
eviction. None was built into a trial. An index in a file would have cost no heap, but needs rehashing when the limit changes, so the index is
256 Go maps from 4 bytes to 8. With 2 million chunks it took 28 bytes each, a restart 1.1 s, and a hit 4.4 µs.

## Two policies

Commit c27ea9a has both behind a switch. Each moves the used chunks of the oldest segment to the end of a queue. *Clock* has one queue. The other is
S3-FIFO: a trial queue of a tenth, a main queue, and ghosts. `BenchmarkHitRate` draws from 20 times as many chunks as fit, with or
without a scan of four times the cache after every 20,000 reads. Misses, in percent:

| Zipf's exponent | Clock | with scans | Trial queue | with scans |
|---|---|---|---|---|
| 1.01 | 32.5 | 35.7 | 27.5 | 27.4 |
| 1.3 | 7.0 | 10.8 | 6.0 | 6.0 |
| 1.8 | 0.28 | 1.73 | 0.28 | 0.63 |

The trial queue stayed. I removed the clock before the second half of these numbers was in, and they bore that out.

## The hottest chunks look cold

The SQL layer answers the hottest reads from decoded nodes, so the disk cache never sees them. It would evict them, and the next delta would lack its
base. Telling the disk cache of each hit would cost every query. Instead eviction asks the SQL layer whether it holds a chunk.

That does not help with a big commit, whose shipment is not sent for a ref that is not kept. So after an entry moves a ref that was read lately, the node walks
the old and the new target side by side, pairs children as the making of deltas does, and fetches the partner of each cached chunk. The test for "read lately"
matters: every branch shares `main`'s hot chunks, so without it each rewritten branch would be fetched. After an `UPDATE` of every seventh
of 200,000 rows, a range of 29,000 that had been read before needed no chunk from upstream.

## The target of 99.9% was missed

The benchmark draws keys with an exponent of 1.01 and scatters them, so the tail touches every leaf: 72.6% of queries were local, and p99 was 1.8 times
a full replica's, and 2.0 to 2.4 times in two runs on a busier machine. The chunks above miss about as often, and no policy can hold such a tail in a twentieth. With an exponent of 3
it was 99.89% after 25 s, with the cache a twelfth full.

The hit rate was first counted in chunks, and read 7% on a node that answered at least 99.8% of its queries locally. It now counts transactions.

## Hit rates and cold scans in the benchmark

Size the cache by the hot *leaves*, since one hot row keeps its whole leaf. These are single short runs on a busy machine of 32 cores, with
`relaychain bench --system relaychain --primaries 1 --data 400MB --branches 2000`. Its keys lie all over each table.

| `--scenario cache --queries 6000 --warmup 25s --duration 12s`, a cache of 20 MB | Local queries | p99, and a full replica's |
|---|---|---|
| `--skew 2`, 3,000 changes an hour | 99.33% | 6.6 ms, 6.1 ms |
| `--skew 3`, 3,000 changes an hour | 99.89% | 9.1 ms, 9.0 ms |

The cache never filled in these, so their misses are first reads. [That release](figures-of-the-second-release.md) has the default skew of 1.01,
at which about seven queries in ten are local, and a cold scan at 100 Mbit/s.

| `--scenario cold --hops 1 --round-trip 80ms` | A scan of 218 MB | Of the link's rate |
|---|---|---|
| `--link-rate 1Gbit` | 2.8 to 4.5 s in six runs, of which about 1 s passes before the link is full | 38 to 62% |
