# The true lag, and who causes it

## The problem

An independent, model-run check found that the dashboard showed 50 to 123 ms where the lag was 5, and mostly 0 where it was 406. The page
estimated it from a report's position and age. A report waits for a tick at each relay, which counted as lag, and one sample a second mostly
misses a change on its way. The page needed the log for that, so a monitor saw "unknown". The metric was a second figure, by wall clocks.
The status command had none.

## Reading the primaries' clock

A node must know how old an entry is as it shows it. Only the last option was built.

| Option | Why not |
|---|---|
| The node's wall clock | As wrong as that clock |
| That clock, unless a round trip refutes it | Exact on a lopsided link, but a clock that is 30 ms off would pass behind 80 ms, and show 10 for 40 |
| Receipts, timed by the leader | A message from each node for each entry, and the way back counts |
| Each hop's offset, in the offers | Bytes in the most frequent message, and it would rest on estimates that serve to choose upstreams |
| **The primaries' time in each proof** | |

Every follower asks for a proof at least each 2 s. The voter adds the time and how long it held the ask, and the follower takes the middle of the rest of
the round trip. It keeps the reading with the shortest trip, which ages by 50 parts in a million. A worse one counts only as far as it refutes that: the middle
of a trip with a queue of 400 ms in one direction would hide 200 of them. A voter reads the leader's clock by its pings in the same way.

The time is not signed, since earlier releases check the signature over a fixed text. A relay can thus falsify the figures below it, and nothing else.

## What the leader adds

A node measures only what it has got, so a stuck one looks best. Its report says when it was made, by the same clock, and the leader looks up the first entry
that it lacked then. [Earlier](the-dashboard-says-what-it-does-not-know.md) that was left to the page, to spare the leader's log. Each position is now read once,
however many ask.

The cause is the hop that adds most on the way to the worst node. My first version subtracted each node's worst from the next one's. On 47 real nodes, one slow commit of 123 ms
then showed as 90 ms on the link between two voters, since reports are up to a second apart and only some had the commit. A late entry now counts as late from
the first node that has seen it, and nodes remember two seconds more than they show.

The history is of the cluster, not of each node: 360 points with a name and a cause each, whatever the size. An hour for each of 1,000 nodes is what
Prometheus is for. The leader's bulletin carries the newest point, so all voters have it after an election.

## What it gave

47 processes on two cores, about 8 entries a second, one run. The client timed an `INSERT` until it had read the row on the replica, which takes
three more round trips on loopback.

| Delay on the relay's link | The client's median, ms | The mean that is shown, ms |
|---|--:|--:|
| None | 7.6, 5.1 | 4.6, 3.3 |
| 40 ms each way | 47.7 | 46.3 |
| 400 ms, downwards only | 408.0, 408.0 | 405.0, 406.1 |

Measuring an entry takes 150 ns and no allocation. Summing up 1,000 members takes 0.2 ms, once a second and for each status.

## What is left

- A link that is lopsided from the node's start is wrong by half of the difference, and one that stays so becomes so after hours. `doubt_ns` bounds it.
- An entry counts when it shows. A read may then still wait for its data, on a node that is fetching.
- While the log's times stand still, after the primaries' clocks went back, lag reads zero.
- The history is in memory. A voter that has restarted and then leads has only what came since.

## Corner cases

These add to [the page on commands](../docs/reference/commands.md).

`WHOLE` is `yes` for a node that has all the data, and `kept refs` for one that has all that its `keep` names. One that
is still fetching shows `filling`, or `at` and the last position at which it was whole. A relay or voter that may still copy
old log or commits shows `not its past`, which is `fills_history` in JSON. `HITS` is its
[hit rate](../docs/guides/sizing.md#the-disk-cache), and `DISK` includes its cache. `FEEDS` names the upstreams from which it
takes small entries at once, the parent first.

A node that cannot reach the leader shows itself and its links. In `LAG`, "over" gives the age of a change that the node still
lacks; a silent node counts as if it had not moved. `LINK` is a mean. `relaychain_lag_seconds` includes the age of entries
with which a node catches up.

Wall clocks do not count, since nodes read the primaries' time over their links. A link that is always slower in one direction
makes the figure wrong by half of the difference, and `doubt_ns` bounds that. A node that lacks a change's data shows it, and so
counts, before it has fetched that.

`copying` is of the refs on a follower, and of all the data on a primary. `up` leaves down a primary whose data is from
before a promotion, and ignores the ports of a topology file.
