# Reading ahead

On a follower that lacks data, each chunk cost a round trip: 50 kB/s for a scan at 80 ms. Reading ahead starts only once a view has had to wait,
so a whole node and a warm cache pay one type assertion. What it fetches is held in memory as well as on disk. Otherwise a small cache would evict
it before the scan arrives, and the scan's one read would count as a second use.

A test that counts round trips passed from the start. A real link did not agree. A scan of 218 MB at 80 ms and 1 Gbit/s, where 1.75 s is the least:

| | Seconds |
|---|---|
| The first version | 32 |
| A round of pieces reads an eighth of the window, the pace is that of the last 0.2 s, and arrivals are dropped by size alone | 4.5 to 5.4 |
| Inner nodes lead by at most half of the largest window | 4.5, 2.8, 3.0, 4.4, 2.8 and 3.8, on a busy machine |

- Each round of pieces had read all that was sent for, so the link stood idle for a round trip in each.
- A timer and a size both ended generations of arrivals, and together dropped leaves that were yet to be read. Each then cost a round trip.
- Inner nodes were sent for six windows ahead, and 80 MB of leaves pushed them out before their turn: 14 round trips in a row, twice in the scan.

The link is now full after about a second, which goes to opening the table and to the growing window. So this scan gets at best 62% of 1 Gbit/s
and 94% of 100 Mbit/s. By extrapolation 80% of 1 Gbit/s takes a scan of 500 MB.

## A read that fails

With each read of 26 statements failing in turn, the engine and the direct path passed over the failure and read again 43 times, which on a real node
is another 10 s each. None gave a wrong answer, but nothing ensured that. A statement now remembers its first failed read, and ends with it.

The direct path could not be killed, since it never used to wait. The first fix passed its test and did nothing on a real node: it looked for an optional
interface, and a wrapper of the node hid that. The method is now part of `repo.Node`.

## The first answer

An empty node waited 10 s for a preferred relay that was empty too, and replayed up to 1,024 entries of up to 256 KiB. A snapshot is now only refs,
so the wait is gone and the limit is 32. One hop at 80 ms answers after 1.2 s with 40,000 branches and 1.9 s with a million. Four empty hops at
100 Mbit/s take 4.1 s, and 5.5 to 6.1 s with 80 ms on each, which misses the target of 5 s. From the code, about 2.4 s of that is joining:
a relay offers no route until it has joined, and a join dials afresh at each hop, for three round trips.
