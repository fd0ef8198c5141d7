# The seventh release beside the sixth and the first

[The manual](../docs/performance.md) has the main tables. These are the rest of the same runs and one more set, on machines with 32 cores. Old and new alternated, and no run had a wrong answer.

## Where the time goes

These are the three runs of the main benchmark, at `bf3b7c84`. [At full size](the-brief-at-its-size.md#on-separate-machines) the table is of `10173b19`, before the two changes below.

| ms in each stage | Typical, about 25 rows | The slowest 1%, about 4,300 rows |
|---|---|---|
| The generator is late, and moves to the branch | 1.6, 1.6, 1.3 | 1.7, 1.4, 1.1 |
| Statements | 2.6, 2.4, 2.6 | 22, 24, 22 |
| `COMMIT` | 3.9, 3.7, 3.7 | 14, 13, 12 |
| Until half of the replicas have given the rows; 40 are the link's | 43, 43, 43 | 56, 55, 55 |
| Until 90% have | 1.2, 1.1, 1.2 | 3.9, 3.5, 3.6 |
| Until the last has | 0.4, 0.5, 0.5 | 1.9, 2.0, 4.8 |

The p99 was 81, 78 and 82 ms, against 89, 86 and 94 at `2c7fc984` on another machine. [Pages ahead of the heap](pages-ahead-of-the-heap.md) and [a first reader that makes less](the-first-reader-makes-less.md) lie between.
The replicas' stage is 4 ms shorter. **The target of 65 is missed.** It needs the statements, the commit and the bytes of a big edit to overlap.

## The last code, on a busier host

`b2af8737` has a few more fixes, and ran again beside `62e3f35c`. This host kept the machine waiting, so both were slower.

| Three runs each | `b2af8737` | `62e3f35c` |
|---|---|---|
| Real edits: median, ms | 57, 56, 55 | 71, 68, 68 |
| p99 | **106, 95, 82** | 486, 402, 392 |
| p99 until every row is read back | 109, 107, 106 | 486, 402, 392 |
| One row, as [below](#beside-the-first-version): p99 | 51, 50, 50 | 51, 50, 51 |
| Seconds that the host kept the 32 cores waiting, in 100 s | 25, 11, 3 | 46, 21, 16 |

## One changeset a second

A run of 40 s has 42 samples, so its p99 is its one edit of 1,807 rows.

| ms | `bf3b7c84` | `62e3f35c` | Target |
|---|---|---|--:|
| Median | 51, 52, 52 | 56, 55, 57 | 55 |
| The worst, until every row is read back | 88, **94**, **96** | 296, 337, 333 | 90 |

## High rates

In the slowest 1% at 350 a second, `COMMIT` took 76, 112 and 148 ms, and the way to the replica 106, 88 and 172. At 200 those were about 30 and 60. So **the target of 100 ms at 350 is missed,**
and the highest rate with a p99 under 150 lies between 200 and 350, where 1,000 was asked. The run at 350 is also six times as long, and so meets [the ends of chains of scripts](what-a-changeset-costs.md#the-profile).

Before these, `2c7fc984` had three runs of 350 a second on loopback. Their p99 was 145 and 245 ms on a fairly quiet host, and 16,843 on a starved one.

## Beside the first version

`09a3fda` has no geometry, so the load is one-row commits on one branch: 15 a second for 25 s, with the main benchmark's nodes and links. One generator drove both.

| ms from `COMMIT` to the last replica | `1848d33a` | `09a3fda` | Limit |
|---|---|---|--:|
| Median | 46, 46, 46 | 421, 477, 539 | 42 |
| p99 | 49, 49, 48 | 1,593; 1,289; 1,299 | 42 |

```sh
relaychain-check bench --system relaychain --binary FILE --scenario branch-lag --branches 10 --data 2MB --windows 0 --changes 0/s --queries 0 --replicas 12 --two-upstreams 1 \
  --round-trip 80ms --link-rate 100Mbit --loss 1 --congestion reno --commits 15/s --duration 25s --warmup 5s --writers 16 --audit
```
