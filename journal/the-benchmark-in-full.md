# The benchmark in full

Each scenario's command, and the method in detail. [The manual](../docs/benchmark.md) has the short form.

## Commands

Preparing the data takes longer than most runs, so keep it with `--dir`. Each run first puts back the branches that the last one
changed, and seeds new relays and replicas by hard link. One directory serves any scenario and any number of relays and replicas.
The default data takes 8 GB of disk. Another `--data`, `--history`, `--branches`, `--seed` or `--primaries` needs its own.

| Figure | `relaychain-check bench --dir D --warmup 3s` and | In `--json` | Samples a run |
|---|---|---|---|
| Lag, a replica's memory | `--warmup 10s` | `lag_p99_ms`, `usage.replica.max_private_mb` | 250 |
| Between regions | `--round-trip 80ms --changes 5/s --duration 30s` | `lag_p99_ms` | 150 |
| One primary | `--primaries 1 --history 4000 --changes 8/s --duration 60s --warmup 10s` | `lag_p99_ms` | 480 |
| 1,000,000 branches | the same with `--branches 1000000`; the added ones have no commits of their own | `lag_p99_ms` | 480 |
| 10x the data and history | the same with `--data 10GB --history 40000`, against `--data 1GB --history 4000` | `lag_p99_ms` | 480 |
| 200 changes a second | `--changes 200/s --queries 0 --duration 15s --warmup 1s` | `lag_p99_ms` | 3,000 |
| The primaries alone | `--scenario writes --data 200MB --backlog 50000` | `changes_per_second` | 50,000 |
| Queries per core | `--scenario reads --duration 12s --warmup 2s` | `figures.point_queries_per_second_per_core`, and `range_`, `index_` | 4 s of each |
| Bulk load | `--scenario load --data 200MB --import 200MB` | `figures.load_mb_per_second` | 1 |
| Catching up | `--scenario catch-up --data 200MB` | `figures.whole_seconds` | 1 |
| A new replica | `--scenario new-replica` | `figures.copy_mb_per_second`, `first_query_seconds`, `whole_seconds` | 1 |
| A relay dies, or goes silent | `--scenario relay-killed --changes 20/s --duration 12s`, or `relay-silent` | `event_lag.max_ms` | 63 to 105 |
| During an import | `--scenario import --data 200MB --replicas 6 --queries 1250 --changes 20/s --duration 48s` | `event_lag.p99_ms` against `lag.p99_ms` | 305 to 655 of each |
| Bytes per hop | `--data 200MB --only-edits --replicas 6 --queries 0 --changes 50/s --duration 6s` | `bytes_per_change_per_hop` | 300 |
| Collection | `--scenario collection --replicas 6 --queries 5000 --changes 50/s --duration 42s`, and with `--data 200MB` | `figures.collection_seconds`, the median pass; `event_query.p99_ms` against `query.p99_ms` | 9 or 10 passes; 2,300 queries or more |
| Correctness through restarts | `--scenario restarts --changes 20/s --duration 60s` | `violations` | not run here |

Only the prepared data is shared between nodes. Each node writes its own copy of every later change, so an import is stored once per node,
and all of them write to the disk that the primaries sync. In the scenario `own-copy` a replica shares nothing.

`--binary FILE` runs the nodes with another build under the same generator. Give it a `--dir` of its own.

The defaults want about 32 cores and 32 GB. On two cores:

```sh
relaychain-check bench --primaries 1 --relays 2 --replicas 4 --data 50MB --branches 2000 --queries 1000 --changes 5/s --duration 30s
```

### Commands for slow links

`test/links/compare.sh` runs [the tables of lag and of big commits](figures-of-the-third-release.md#as-the-manual-gave-them): `RATE=8 test/links/compare.sh lag bin/relaychain`, and likewise `outages` and `bulk`.
It also takes `postgresql` and `mariadb`, and gives them Reno; the peers' columns there are from the same flags with `--congestion bbr`.

Add `--system relaychain --primaries 1 --data 200MB --branches 1000 --warmup 3s` to each, and give `--data` a directory of its own where a row changes it.
`SLOW` stands for `--round-trip 80ms --link-rate 100Mbit`.

| Figure | `--scenario` | In `--json` |
|---|---|---|
| One-row lag on lossy links, 1,000 samples; add `--burst 50ms --pause 200ms`, or `--set discover=false` | `branch-lag SLOW --loss 1 --primaries 3 --replicas 12 --two-upstreams 1 --commits 5/s --changes 0/s --queries 0 --duration 200s` | `commits[0].readable` |
| 50 MB over one lossy link, with edits beside it; or with `--jitter 20ms`, or `--rival` | `big-commit SLOW --loss 1 --import 46MB --hops 1 --replicas 1 --commits 50/s --changes 0/s --queries 0 --duration 20s --plain-tcp` | `figures.whole_over_plain_tcp`, `commits` |
| A big commit down a chain (`--duration 60s` is enough for this build) | `big-commit --import 300MB --hops 4 --replicas 1 --link-rate 100Mbit --changes 10/s --commits 10/s --queries 200 --duration 150s` | `figures.whole_over_one_link`, `readable_seconds` |
| Small edits and reads meanwhile | the same | other branches: `event_lag` against `lag`; the same branch: `commits`; `refused_reads` |
| To 40 replicas of one relay | `big-commit --import 30MB --hops 2 --replicas 40 --node-rate 100Mbit --changes 2/s --commits 2/s --queries 400 --duration 150s` | `figures.whole_over_one_link`, `links` |
| To 4 replicas on loopback | `big-commit --import 301MB --hops 1 --replicas 4 --changes 0/s --commits 20/s --queries 0 --duration 30s` | `figures.start_to_readable_seconds`, `whole_seconds` |
| Lag by commit size | `editing SLOW --data 50MB --branches 100 --import 50MB --hops 2 --replicas 4 --commits 5/s --changes 5/s --queries 400 --duration 70s` | `commits`, `refused_reads` |
| Scattered updates | `scattered SLOW --rows 300 --commits 3/s --hops 1 --replicas 1 --changes 5/s --queries 100 --duration 30s` | `figures.kb_per_commit`, `commits`, `lag` |
| Catching up on 1.2 MB commits | `catch-up-big --import 125MB --rows 2700 --hops 1 --round-trip 80ms --link-rate 1Gbit` | `figures.whole_over_one_link` |
| A whole empty tree | `empty-tree --data 150MB --hops 4 --replicas 1 --link-rate 100Mbit` | `figures.first_query_seconds`, `whole_over_one_link` |
| 40 empty replicas at once | `empty-replicas --hops 2 --replicas 40` | `figures.first_query_seconds`, `whole_seconds` |
| A replica that caches, beside a full one | `cache --data 2GB --queries 10000 --changes 10/s --warmup 2m --duration 2m` | `figures.query_hit_percent`, `caching_query_p99_ms`, `caching_lag_p99_ms`, and `full_` |
| Cold points and a cold scan | `cold SLOW --hops 1` | `query`, `figures.remote_reads_per_point`, `scan_percent_of_link_rate` |
| One-row lag on one branch, 1,000 samples | `branch-lag --hops 3 --replicas 24 --commits 20/s --changes 0/s --queries 0 --duration 50s` | `commits[0].readable` |
| 32 writers on one branch | `branch-writes --hops 3 --replicas 4 --writers 32 --backlog 30000` | `figures.commits_per_second`, `replica_microseconds_per_commit` |

`mixed` gives 1,000 samples of lag with `--changes 20/s --duration 50s`. `cache` and `cold` need a build that has `keep`. Their replica starts
empty, with `keep = []` and a `disk_cache` of a twentieth of `--data`; `--set` changes either. `--skew` is the exponent of Zipf's law, 1.01 by default.
The reads that time each change count among the queries, and mostly name branches that nothing else reads.

## Method

**The cluster** is 3 primaries, 6 relays of which half feed from the others, and 240 replicas of which a quarter list a second relay.
Each is a process on loopback. With `--round-trip`, the primaries are one region and each relay with its replicas another, and
every link between regions is slowed. The farthest replicas are then two such links from the primaries.

**The links** carry real packets of 1,500 bytes. Each region is a network namespace, and the benchmark forwards the packets between them, so TCP sees every delay
and loss. That needs `ip`, `/dev/net/tun`, and root or `unshare -r`. Clients connect from their node's own region. Forwarding takes about half a core for each
100 Mbit/s, and on a machine with no core to spare it adds jitter of its own.

| Flag | Effect |
|---|---|
| `--hops N` | N − 1 relays in a row and all replicas under the last, with each node in a region of its own |
| `--link-rate`, `--node-rate` | cap each link between regions; cap all that one node sends, and all that it receives. The primaries count as one node |
| `--queue` | a cap has one first-in, first-out queue, and drops a packet that would wait longer than this (100 ms) |
| `--loss`, `--burst` | lose this percentage of packets each way, one by one or in outages of the given length |
| `--jitter` | delay each packet by a random extra of up to this much, each way. No packet overtakes another |
| `--rival` | run an endless TCP flow on the link to each follower from its first upstream |
| `--congestion` | the default congestion control in every region, such as `reno` or `bbr` |
| `--pause` | stop the first relay for this long, once in 3 s |
| `--plain-tcp` | after a timed copy, send as many bytes over one plain TCP connection on the first link |

Loss, jitter, rivals and pauses begin once all nodes are up to date.

**The data** is 2 GB of places and roads with a secondary index, which compress by about half. Each of 40,000 branches starts from it, and
nine in ten have one to three commits of their own. Every row follows from the seed, its key and its revision.

**The changes** are planned before the run: 45% one-row commits, 19% creates (mostly of a name just deleted), 19% deletes, 13% forced
rewrites and 4% renames. They fall at random times, a fifth of them in bursts of ten, 10 ms apart. No two runs write the same rows.

**Lag** starts when a change is due, whether or not the generator was ready to send it. Once the primary has confirmed the change, one
connection to each replica sets `@@relaychain_min_position` to its position and reads the row that it altered. That read waits at the
replica, so nothing polls. The lag ends when the last replica has given the right answer. If several changes are confirmed while a read
is out, the next read is of the latest that has had time to arrive, and the earlier ones get its time: a node shows a prefix of the log,
and a read for each would take as much of a replica's CPU as applying them. (`--audit` and the `restarts` scenario read each.) Every change is a sample and every replica
is asked, so a five-minute run at 3,000 an hour has 250 samples, and its p99 is the third worst. The figure is an upper bound: it
includes the commit, the client's round trips and the read.

**Transactions** of any size run beside those changes, on branches of their own, at the rate `--commits`; those of one row come at random times. Their times count from `COMMIT`, plus any
time by which the generator started them late, and end at the last replica:

| Stage | Ends when |
|---|---|
| `confirmed` | the primary answers |
| `shown` | a read gets past `@@relaychain_min_position` |
| `readable` | the first and last changed rows, and three between, have been read and found right. A replica may fetch them for that read |
| `whole` | the replica's status says that it has all the data, or for a build without `whole`, the position |

Of a one-row transaction only `confirmed` and `readable` are timed. `big-commit` starts a sixth of the way in, and reports `seconds_without_load` if `--duration` was too short.
`editing` has eight writers, each of which waits for its own last commit. Sizes follow a power law from one row to `--import`, and every run has the
same ones. Up to 10,000 rows, a third insert, a third update adjacent rows and a third scattered ones, in up to five statements; bigger ones insert.
One in ten is followed by a merge to `main`.

There are two yardsticks. `one_link_seconds` is the bytes that one replica received, over the rate, so it judges how a build moves its own bytes.
`limit` is the same for every build: the links' delay along the listed tree, which a short cut can beat, plus one link's time for the information in the rows, which is 275 bytes for a new road of 450 as text, and 12 for an update.

**Changesets** are a scenario of their own, [shaped like OpenStreetMap's](a-benchmark-of-real-edits.md). The map has `--features` points and an
eighth as many ways, with JSON tags, a spatial and a secondary index. A changeset is a transaction of up to 10,000 inserted, modified and deleted rows, with a median of 10 and a p99 of 2,200.
They go to 30 branches by Zipf's law, a tenth in bots' bursts, and a tenth of those on side branches are then merged. Their lag runs from the first statement until the last replica has given five of the rows.
One replica in turn then reads them all (`read_back_p99_ms`). Readers ask for points and boxes meanwhile, and must see each changeset whole or not at all.
`stages` splits the typical lag and the slowest 1%, and `--trace FILE` has each one.
`--no-merges` and `--one-branch` make the same edits. With `--relays 0 --replicas 0 --queries 0` the lag ends when the primary confirms.
`changesets_per_second` counts until all is done, and the last merge is due up to 1 s after `--duration`. `origin_cpu_ms_per_changeset`, and `voter_`, `relay_` and `replica_`, are all the CPU of one such node, with merges and reads.

**The queries** are 80% points, 10% ranges of 20 rows and 10% windows of a map (the figures here had `--windows 0`), sent as text, with branches and keys drawn by Zipf's law (`--uniform` draws
evenly). They are open loop: each is timed from when it was due, so a stall counts against all that queued behind it. Some are aimed at
rows that their branch has edited, and 2% at the change in flight. The generator shares the machine, with a quarter of its processors if replicas outnumber cores, so it reports its own CPU and
how late it was (`query_delay`, `change_delay`); the other times include that.

**Every answer is checked**, byte for byte, against the states that its branch may be in: from the last change that this replica was
proved to show, to the last that had been submitted. After the run, the primary's log must hold each change once, and every replica must
have the same entries and the right rows. `--audit` also compares the whole log and all branches. Anything else is a violation, and the
command fails. A statement that gets an error, as when its node is down, is counted under `failures`, and if it was a query to a replica, also under `refused_reads`.

**CPU and memory** come from `/proc`. Private memory is anonymous resident memory at the end of the run. The `reads` scenario keeps one
replica busy on four cores, and divides its queries by its CPU time.

## Dolt

With `dolt` on PATH, the `mixed`, `import`, `writes`, `load` and `reads` scenarios run again on Dolt, and its result is under `dolt`.
`--system` picks one of the two. The generator, the data and the checks are the same; the `--dolt-` flags cap the sizes, by default at
200 MB, 4,000 branches, 2 replicas and 10 queries a second. For a like-for-like ratio, give both the same sizes.
[The journal](figures-of-the-first-release.md#beside-dolt) has the last such comparison.

Dolt gets its best case. Its primary pushes each commit to a remote on the same disk, its replicas start from a copy of the primary's
files, and it is queried with `AS OF`. It has no waiting read, but each read pulls, so a replica is asked until it shows the change.
For `writes`, `load` and `reads` it is one plain server, while RelayChain writes to three voters and reads from a replica. Its bytes
per change are the growth of the remote. It listens on loopback, with telemetry off.

## PostgreSQL and MariaDB

`relaychain-check bench --system mariadb` and `--system postgresql` run `big-commit`, `scattered`, `branch-lag` and `branch-writes` (PostgreSQL also `changesets`, which needs PostGIS 3) with the same flags, on the same
tree and links. There is one primary, and each other server follows its first upstream. The programs must be on PATH (`initdb` and `postgres`; `mariadb-install-db` and `mariadbd`). They have no branches, so they get no merges, no `--changes`, and `--queries` only in `changesets`: give RelayChain the same.

Each server has a 512 MB cache. The primary syncs every commit, and the others do not. PostgreSQL cascades its streaming replicas, and has no read that waits,
so a replica is asked again after 0.1 ms or a fiftieth of the wait so far, which counts in its CPU. MariaDB replicates rows, and a read waits with `MASTER_GTID_WAIT`.
PostgreSQL sends a transaction's log before `COMMIT`, so compare big commits by `start_to_readable_seconds`.

## A cluster on other machines

```sh
relaychain-check bench --cluster cluster.json --user bench --ca ca.pem
```

The file lists the nodes as `relaychain up` does: `{"nodes": [{"name", "role", "sql", "http"}]}`. The user must be allowed to create the
database `atlas`. What was prepared is noted beside the file, or in `--dir`. The scenarios that start or stop no node
work, and faults may be injected meanwhile: writes move to another primary, and reads reconnect. All times are taken on the generator's
clock, so lag includes its own distance from the nodes. CPU and memory are reported only for nodes on its machine. The audit reads
the run's log. Where that has been pruned, it checks only the rows, and counts a failed statement. [journal/real-machines.md](real-machines.md) has such runs.

There `--hops`, `--round-trip` and the rates slow nothing. They describe the network, for the yardsticks, and `links` has what each node says that it received.
For `empty-replicas` and `empty-tree`, stop and wipe those nodes first, wait 3 s for their names to come free, and start them when the benchmark says that it is waiting. The clock starts when the first replica listens.
