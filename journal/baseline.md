# The baseline

`baseline` is commit 09a3fda: the first whole version, with a primary group, relays, replicas and SQL.

## It was right at full width

```sh
relaychain bench --data 500MB --scenario restarts --changes 20/s --duration 45s --warmup 5s --queries 20000
```

3 primaries, 6 relays and 240 replicas as processes, 40,000 branches, 900 changes of every kind. One relay and 13 replicas were killed
and started again. 880,826 queries and 216,000 reads of a changed row were checked. At the end every replica's whole `relaychain_log`
and `dolt_branches` equalled the primary's. There were no violations.

## First figures

All were taken on a 32-core virtual machine that was busy with other work, at load averages from 120 to 240. They say little about lag.

| At 09a3fda, 500 MB, 40,000 branches | |
|---|---|
| Lag in the run above, before and after the outage | p50 4.4 s, p99 13.5 s, with the cluster getting 11 cores |
| Lag to the last of 240 replicas, 20,000 queries a second, 17 changes | p50 112 ms, worst 318 ms |
| Bytes per hop for a change of any kind, in that run | 10,580 |
| Point, range and index queries a second per core | 10,869; 6,527; 3,769 |
| Loading the tables and their index | 500 MB in 30 s |
| Making the branches and their commits, about 88,000 entries | 42 s |

Dolt 2.3.0, with the same generator on the same machine at a calm time, at 200 MB and 4,000 branches:

| | |
|---|---|
| Lag to the later of two replicas, 10 queries a second, 25 changes | p50 84 ms, worst 284 ms |
| Growth of the remote for a change of any kind | 16,934 bytes |
| Point, range and index queries a second per core, on a plain server | 3,646; 1,709; 1,323 |
| Loading the tables and their index | 200 MB in 19 s |
| Making the branches and their commits | 29 s; getting from there to 39,485 took 19 minutes |

`relaychain bench --binary FILE` runs the nodes of an old build under the present generator, so that both are measured alike.
