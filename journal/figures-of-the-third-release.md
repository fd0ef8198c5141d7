# This release beside `5677a85`

All runs are on one virtual machine with 32 AMD EPYC cores, under one generator, and none had a wrong answer.
[docs/performance.md](../docs/performance.md) has the current tables.

## One row on lossy links

Three alternating runs of `test/links/compare.sh lag`, each of 996 samples at 12 changes a second. Big commits on other links ran beside
`1d120bf`. The figures are p50/p99 in ms.

| | Target | `1d120bf` | `5677a85` |
|---|---|---|---|
| No loss | median 55 | 46/50, 46/49, 46/49 | 87/93, 87/90, 86/89 |
| No loss, `discover = false` | | 86/89, 86/90, 86/90 | 87/92, 87/89, 86/90 |
| 1% loss | p99 100 | 46/59, 46/51, 46/62 | 126/326, 126/329, 120/335 |
| 1% loss, `discover = false` | p99 100 | 86/91, 86/90, 86/91 | 126/391, 101/338, 125/316 |
| Bursts and a stalling relay | p99 110 | 46/88, 46/88, 46/88 | 126/321, 125/348, 90/570 |
| A relay is killed: the worst lag | 50 over the usual | 97, 91, 91, with a usual p99 of 53, 52, 49 | 119, 100, 99 |
| A relay hangs | the same | 96, 92, 93, with 56, 60, 55 | 361, 361, 361 |

The last two rows of `1d120bf` are from the series before. Their replicas list a second relay, which is 40 ms farther.
At one change a second and 1% loss, with 1,008 samples over 16 clusters, three more alternating runs gave 46/48, 45/48 and 46/48,
against 88/321, 86/321 and 87/320.

## Big commits

Three alternating runs at `fc251bd`, in seconds until the replica is whole. A run was given up after 120 s. Sweeps of lag ran beside them, and
loaded the machine more during the runs of `5677a85`.

| | Target | `fc251bd` | Plain TCP | `5677a85` |
|---|---|---|---|---|
| 50 MB | | 4.6, 4.6, 4.6 | 4.9 | 6.7, 5.0, 15.6 |
| 50 MB at 1% loss | 1.3 times plain TCP | 5.0, 5.1, 5.4 | 5.3, 5.1, 5.0 | 78, 79, 82 |
| 30 MB with jitter | 1.5 times | 3.2, 4.4, 3.1 | 3.6, 3.5, 3.6 | given up, three times |
| 30 MB beside a BBR flow | 1.5 times | **11.8**, 6.5, 6.9 | 7.0, 7.5, 6.3 | given up, three times |
| 30 MB beside a Reno flow | 1.5 times | 4.6, 4.4, 4.8 | 3.9, 4.0, 4.0 | 93, 90, 94 |

At `1d120bf` the last row took 5.2, 6.0 and 4.3 s against 3.9, 3.9 and 4.0, so one run was just over the target.
[bulk-on-lossy-links](bulk-on-lossy-links.md) has the runs without BBR.

## 240 replicas on one machine

Alternating, with 1,000 samples. The host's other tenants decided these more than the builds did, so they show no loss and no gain in the tail.

| | `5677a85` | `1d120bf` | `5677a85` | `1d120bf` | `5677a85` | `1d120bf` |
|---|--:|--:|--:|--:|--:|--:|
| Seconds that the cores waited for the host | 6 | 387 | 24 | 5 | 143 | 50 |
| Median lag, in ms | 12.6 | 24.0 | 10.9 | 11.2 | 14.3 | 12.9 |
| p99 lag | 41 | 221 | 46 | 37 | 85 | 46 |
| Median confirmation | 6.3 | 6.0 | 4.4 | 3.3 | 5.6 | 3.7 |
| Cores of the six relays | 0.45 | 0.77 | 0.46 | 0.62 | 0.49 | 0.68 |
| Cores of the replicas | 9.2 | 10.8 | 8.9 | 9.2 | 9.9 | 10.1 |

## What is missed

| Target | Result | What is known |
|---|---|---|
| A median confirmation of 2.8 ms at full size | 3.3 and 3.7 ms, and 6.0 on a starved host | It is 2.4 to 2.5 in a small cluster. The barrier now overlaps execution; caching plans and not hashing twice would save 0.2 ms more |
| One-row edits within 50 ms of quiet during a big commit | missed in one run of three with loss and with jitter, and in all three beside a BBR flow | A rival keeps the link's queue full, and one link has no second path. Three designs of bulk were tried |
| The same on [real machines](real-machines.md), during 520 MB | p99 0.9 to 1.3 s, against 0.23 s in one run of `5677a85` | **A regression**, and not traced. The relays were at 75 to 80% of their CPU. An earlier trial without the window had the same tail |
| 520 MB to 240 replicas in 20 s | 45, 53, 45 s, against about 95 and 54 | Each relay sent 22 to 31 of its 40 copies itself, so the replicas share little where the relay's link is fast |
| p99 within 150 ms over a path of 120 ms on real machines | 144, 149, **153** ms, against 354, 311, 344 | The median is 134 to 137 ms in both builds |
| No node writes a commit twice | the voter that makes it does | See [a-copy-is-a-replay](a-copy-is-a-replay.md), which also has the slower single copy above 1.5 Gbit/s |
| 40 empty replicas within twice one copy's time | 1.8 to 3.2 times | The same file |
| Under 100,000 lines of source | 121,000, from 110,000 | Three searches for dead code and twins found a few hundred lines. What is left is documented behaviour: see [where-sql-stops](where-sql-stops.md) |
