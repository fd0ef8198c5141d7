# One rule for slow nodes

## The problem

In an independent, model-run test a relay with 4% of a core cost its region 3 to 8 s at p99, where a dead one cost 0.4. A courier with 2% cost 1.5 s.
[At full size](where-the-time-goes.md#at-full-size) a starved relay was not left either. From outside, a slow node looks like a full link, and
[a full link must be sat out](a-region-under-strain.md). So every timer was long.

## The rule

A node measures its own delay, and publishes it in its offers and reports. It is left if that, less twice the own delay of those who judge it or would replace it,
exceeds the detour's cost and 40 ms.

| Part | Why |
|---|---|
| How late a goroutine wakes, 50 times a second | It covers a quota, a busy host and a full run queue, with no help from the kernel. An idle replica watches for 1 s in 30 |
| The lag, as far as the node has worked for over three quarters of the time | A node may wake in time and still be too slow. Behind a full link it would wait for bytes |
| The median of five spans of 100 ms | To leave after one stall gains nothing. A leap of the clock is one stall |
| The verdict waits 250 ms, while two other ways are dialled | When a whole machine is starved, one figure arrives before the others |
| Only an upstream that has been heard counts as the other way | A remembered one may be as starved by now |
| The upstream judges its couriers, by a quarter of their takers | They must move together, or each move adds a copy |

## The options

| | Against |
|---|---|
| Shorter timers | That test got 0.9 s with them, and they bring back the collapse on full links |
| Add the own delay to the route's estimate of its delay | Feeds and short cuts are chosen by differences of 10 ms, which a busy machine has all the time. Not built |
| Time each entry from the kernel's stamp of its arrival | TCP gives none for bytes that wait behind others, and an idle node would say nothing. Not built |
| **Publish it apart, and go round only for a clear gain** | Chosen |

## What it gains

Real packets, 80 ms between regions, 200 changes a second, and four cores of a busy machine. Cells are the median and p99 in ms until the last sound replica shows a change, of single runs.

| | `da4e7e51` | With the rule |
|---|---|---|
| A relay has 4 ms in each 100, for a minute; 2 replicas | 4,876; 8,088 | **88; 106**, and 234 at worst. Three later runs: 100, 105 and 150 at p99 |
| The same with 8 replicas, on cores that are 75% busy | | 96; 386 |
| The same for 30 s, and its 2 replicas list a second relay | 89; 2,500 in that test | 87; 96 |
| The relay is dead | 88; 418 in that test | 87; 183 |
| It has 1 ms in each 25, keeps up, and is rightly kept | 62; 139 | 62; 130 |
| The relay is dead and the courier has 2 ms in each 100; the last half of the run | 910; 2,531 | 97; 127 |

The last row is uncertain: the rig guesses the courier from its connections, and seems to have struck another replica in five other runs. Without a fault, and with 6 replicas, the cores were 65 and 73% busy before, and 67 and 72% after.
In the simulator each part is tested alone, and five of those tests fail without the rule.

## What I got wrong

- **I took the detour's cost for its delay.** It also takes a second copy, since the relay still gets its own. On a simulated link that one copy fills to 70%, the first build left the data 10 to 16 s behind
  after 20 s, against 0.4 s for staying. Entries go first, so their lag hid it. Now the wait for bundles counts, and the replicas go back. The trial costs 1.4 to 2.5 s of lag, so it is repeated only after 1 to 20 minutes.
- **I expected to delete a dozen timers.** Only the guess whether a replica is itself too slow for its courier has gone. The others also guard against narrow links, which no node can measure by itself. They no longer decide about slow nodes.
- Siblings that met at their preferred relay went to a starved one, in the 250 ms before its verdict. A first offer is now judged at once.
- With a majority of the takers as the judge, a sound replica stayed behind a starved courier whose other takers were starved too.

## What is left

- Two copies that fill a link to 85% gave up to 1.1 s of lag in the simulator, against 0.5 to 0.6 s for staying. That is under the limit for going back.
- A starved node in the simulator does all its work in its turn, so only unit tests check the second measure by itself.
- A voter's figure travels only with its heartbeats. When a whole machine recovers, a relay may leave one for a few seconds in vain.

## Corner cases

### When a slow node is left

The times above are for slow links. A node that is slow by itself says so. Its **own delay** is how long work waits there for a CPU, or how far
it lags while it works without a break. A relay or courier is left once that, less twice the own delay of the follower or of the other way,
exceeds the detour's cost and 40 ms. So nobody moves if all are starved.

- A relay is not sound while it stays slow, and for 2 s more, or up to 16 s if that keeps happening.
- Its upstream replaces a courier for all its siblings at once.
- A detour through another region takes one more copy. If the link has no room for it, the replicas go back after a few seconds. They try again
  after 1 to 20 minutes, or once the relay's own delay is 2 s. With `discover = false` they do not try.
