# A thousand replicas in twelve regions

**All figures are those of `81774e5b`, but for [the port](#the-port).** Its batched joins and short offers are in the product. Its simulated globe, `globe_test.go`, is only in that tree.

[Earlier runs](real-machines.md#1000-replicas-five-hops-deep) had 1,000 replicas with no delay between them. The aim now is 1,000 in
12 regions, five hops deep, with round trips of up to 220 ms, a million branches and 200 changes a second. **That run was [made later](unreleased/81774e5b/real-machines-and-small-packets.md#1000-replicas-and-a-million-branches), in seven regions.**
This entry has its parts, each measured by itself: the topology in the simulator, and followers and branches with processes. All times of
processes are rough: single runs on two cores, which other measurements often shared, with the data in memory.

Three costs grew with the square of the nodes. One is gone, and the other two are paid far more seldom. In the simulator the lag does not depend on the number of replicas, and is 22 ms over its limit.

## The topology, in the simulator

```sh
go test ./internal/verify/sim -run Globe -v -globe 1000 -timeout 30m    # some four minutes, and 12 GB with GOGC=300
```

Each region has two relays, and each replica lists both. Delays follow the great circles between twelve cities, scaled so that the longest
round trip is 220 ms. The followers are the real code, but work takes no time, no packet is lost, there is no TLS or UDP, reports have no
signatures (some 75 bytes each), and the voters are one log. A change is 330 bytes, on one of 8 branches. The load lasts for one second.

| Replicas, besides 24 relays | 10 | 100 | 1,000 |
|---|--:|--:|--:|
| Lag from the commit to the last replica at 200 changes a second, p50 and worst, in ms. The limit is 93.5 | 115.2, 115.2 | 115.2, 115.2 | 115.2, 115.3 |
| A read of the latest five hops down, p50 and worst of 20, in ms | 160, 160 | 160, 160 | 160, 166 |
| All start empty: until all have a change and a proof, in s, in steps of 0.25 | 2.5 | 2.5 | 2.75 |
| All links are reset: the lag of a change made then, in ms; until all have a new proof, in s | 402; 0.75 | 406; 0.75 | 402; 1 |
| The leader is lost for a second: from the election until all have a new proof and have reported, in s | 0.5 | 0.5 | 0.5 |
| All replicas lose power and start on other machines, in s. Their names are taken for 3 | 4 | 4.5 | 4.5 |

Messages and kB a second with no changes, sent and received together:

| | 10 | 100 | 1,000 |
|---|--:|--:|--:|
| The three voters: reports | 26; 26 | 38; 89 | 40; 720 |
| asks and proofs | 18; 1.3 | 97; 7.2 | 951; 71 |
| offers, probes and receipts | 22; 4.2 | 24; 4.3 | 25; 4.3 |
| A relay with about a quarter of all replicas below it: reports | 16; 17 | 24; 48 | 62; 363 |
| asks and proofs | 13; 1.0 | 56; 4.2 | 474; 35 |
| offers, probes and receipts | 13; 2.7 | 29; 6.7 | 192; 52 |
| the same on links that nodes found by themselves | 12; 3.4 | 12; 3.3 | 13; 3.5 |
| A replica: all | 6; 2.0 | 6; 2.0 | 6; 2.1 |

All that is linear or flat. Under load the voters send each entry 6 times at any size, and a relay handles it 88 times at 1,000.
Relays batch reports but hardly merge asks: nearly every replica's ask reaches a voter. A routine ask could wait for the relay's next
tick, which would leave 40 a second of 475. I did not build that, since the cost is linear and small, and the code carries a promise.

**The 22 ms are a tolerance.** Sydney is 93.5 ms from the voters, and 115 by way of Oregon and Tokyo. `closeTo` takes two delays as equal
within a quarter and 10 ms, so no short cut is taken. Without the quarter the lag was 100.4 ms, and the voters fed 10 links instead of 6.
I left it as it is: the quarter is there for round trips that vary under load, and the simulator's do not.

## What grew with the square

| | 10 | 100 | 1,000 | 4,000 |
|---|--:|--:|--:|--:|
| All join at once, at one voter, in ms: before | | 53 | 926 | ran out of time |
| after | 2 | 12 | 116 | 507 |
| A relay's offers, probes and receipts while all replicas move, in kB/s: before | 5 | 77 | 7,801 | |
| after | 4 | 25 | 286 | |
| The same when idle, with as many names forgotten as there are replicas: before | 3.5 | 49 | 3,039 | |
| after, with a floor that may rise every 2 s | 2.8 | 16 | 674 | |

**Joins.** Each was a Raft command, for which every voter copied, encoded and stored the whole roster, in the queue that also applies
writes. Now the joins that arrive during one command share the next, up to 256. A record for each member would end the square altogether,
but changes the stored form of the roster; at the limit of 16,384 members the batches leave as few as 64 commands. `BenchmarkFollowers` in
`internal/primary` has these figures.

**Rivals.** A process that starts elsewhere within 3 s of its predecessor's last report is announced in the routes, as when a fleet of
containers is rescheduled. Every offer to every follower had all of them. A replica is now told only of its own name. A relay still gets the
list, since an upstream does not know who is below it: for those seconds that is 1.3 MB/s at the voters, and at a relay 1.2 MB/s more than the table has, on links that it found by itself. That is linear.

**Forgotten names** were in every offer for ever, and there may be 16,384. A follower now answers such an offer with the number of its
rules, and gets the names again only with newer rules. It ignores any others, so nothing else changes. Sending them once for each link,
as with the distributors, would need no answer, but one lost offer would then leave a follower with the new number and no names. A rise of the
floor is a new number too, so with a short `min_history` the list still goes out up to every 5 s, or more often under 40 s or with `max_log_bytes`.
The simulator has 16 s, which is why its figure is not the 57 kB/s of a relay without such names. A number of its own for the list would cure that.

Read, and left:

| | Limit or growth |
|---|---|
| Members; reports that wait at a relay | 16,384 each |
| Signatures of reports | One goroutine checks them, at 80 to 100 µs each. So a leader hears about 10,000 followers at most |
| Distributors in the routes | The first 256 by name. Every relay measures all of them once in 20 minutes |
| Rivals; superseded processes; silent members told to the next leader | 1,024 each |
| A commit of over 32 MiB | The leader counts all followers again at each batch of reports: up to a million steps at 1,000. Not measured |
| `wait`; each open dashboard | They fetch the whole status 5 and 2 times a second, at 750 bytes a node |

## The port

The rules have since been signed, and a follower drops, when it joins, any that it took unchecked and now finds unsigned. In `81774e5b` an upstream remembered the highest
number that a follower had named, and cut the list out of the rules. Such a follower would have been offered only rules whose signature no longer fitted, for as long as its link lasted.
So an offer now says that it is abridged, and has nothing of the rules but their number. A follower that lacks those answers with its own number, and the upstream believes the last answer, even a lower one.
`TestAFollowerThatDropsUnsignedRulesIsOfferedTheWholeOnesAgain` has that case.

After the port, 1,000 joins at once took 111 ms in `BenchmarkFollowers`: the mean of three, on three busy cores. The tree before the port was not timed.

## Idle followers, as processes

Three voters and two relays, one below the other. The first relay has a link to every replica. The rows have thousandths of a core, and private memory in MB.

| Replicas | 10 | 100 | 300, twice | 1,000, extrapolated |
|---|--:|--:|--:|--:|
| The leader | 33; 24 | 51; 33 | 104, 108; 76, 161 | 280; not known |
| Another voter | 27; 21 | 25; 23 | 36, 37; 61, 78 | 60; not known |
| The first relay | 17; 22 | 56; 79 | 113, 122; 197, 194 | 350; 600 |
| A replica | 2.6; 13 | 1.4; 12 | 1.6, 1.8; 12, 13 | the same |
| `/v1/status`, which the dashboard shows, in ms; kB | 2; 10 | 3; 77 | 17, 16; 226 | 55; 750 |
| The leader's `/metrics`: series; kB | 124; 15 | 124; 15 | 124; 15 | the same |
| `status`, which had 13 lines each time, in s | 0.03 | 0.04 | 0.06, 0.19 | |
| `wait` after a write, in s | 1.3 | 1.4 | 1.5, 1.8 | |

At 300, the leader's profile has 31% in reports, nearly all of it signatures, and 11% in answering asks, besides their Raft messages and
decoding. The relay's has 30% in sending offers, 25% in receiving reports and asks, and 7% in proofs. A follower costs each of its relays
six sockets and 0.6 MB; over half of the live heap is the connections' write buffers. With 83 replicas to a region that is 50 MB.
In `BenchmarkFollowers` the leader made and encoded the status of 1,000 members with bare reports in 8 ms.

Two cores took half a minute to start 300, and seconds later the leader had 202 and 872 descriptors where it otherwise has 32. Probably replicas had tried the
voters while the relays were starved, which would explain the voters' memory too.

## Branches

One voter and one replica. The branches were made by SQL, and all but the edited ones point at one commit, so this measures refs and not chunks.

| Branches | 10,000 | 100,000 | 1,000,000 |
|---|--:|--:|--:|
| The voter's CPU to create one, in µs | 302 | 318 | 358 |
| CPU for one row changed on another branch each time, at the voter; the replica, in µs | 1,090; 300 | 800; 245 | 1,515; 595 |
| The same after a restart, with the cores to themselves, three times | | | 960, 640, 660; 240, 170, 185 |
| The voter's private memory after making them; a new replica's, in MB | 112; 14 | 208; 56 | 254; 78 |
| Ready after a kill: the voter; the replica, in s | 0.12; 0.12 | 0.27; 0.12 | 0.41; 0.21 |
| A new replica: ready; whole, in s | 0.12; 0.14 | 0.25; 0.8 | 1.8; 4.9 |
| What it received, in MB | 0.5 | 5.3 | 50 |
| `dolt_branches`: a count; one by name, in s, with the client's start | 0.03; 0.02 | 0.09; 0.01 | 1.2; 0.01 |
| `gc` on the replica: CPU in s; memory afterwards in MB | 0.12; 62 | 0.38; 136 | 1.9; 354 |

Nothing here grows faster than its job. I first took the 1,515 µs for growth, but it was measured on crowded cores, and did not come again.

## What only separate machines can answer

1. **The tail.** The last of 1,000 is decided by stalls, which the simulator lacks. Is the p99 within 50 ms of the 115 at 200 changes a second?
2. **A relay's work under load:** 17,000 records a second, each with TLS and a system call. Does that fit in two cores?
3. **A real election.** After 0.7 s without a leader every replica dials six relays, and after 1.2 s it may dial the voters. Handshakes
   are free in the simulator. Do 6,000 of them slow the relays, or the election?
4. **Is `closeTo` steady without its quarter,** on links with jitter and loss? It would gain 15 ms.
5. **All together:** 1,000 snapshots of 50 MB of refs at once, over such links.

The smallest cluster for that has 3 voters of 8 cores, a machine of 4 cores for each region's two relays, 4 of 4 cores for its 83 replicas (with `cpus = 1`
and a cache of 16 MiB), and a generator of 8 cores with no added delay: 272 cores. `sites` and `distance` in
`internal/verify/sim/globe_test.go` give the tree and the delays. Write the topology from those, and a `cluster.json` as
[performance.md](../docs/performance.md) says. These commands have not been run at this size:

```sh
relaychain init --topology globe.toml --dir globe           # copy each node's directory to its machine
relaychain serve --config globe/NAME/relaychain.toml        # each node
bench="relaychain-check bench --cluster cluster.json --user bench --ca globe/ca.pem --system relaychain
  --data 50MB --branches 1000000 --edited-branches 4000 --changes 200/s --hops 5"
$bench --queries 0 --duration 60s                           # 1, and 4 with the other build
$bench --queries 10000 --duration 60s                       # 3: kill the leader after 20 s
curl --cacert globe/ca.pem -u ADMIN -o relay.prof 'https://RELAY/debug/pprof/profile?seconds=20'    # 2, during a run
time relaychain wait --whole --node LEADER --ca globe/ca.pem --user ADMIN    # 5: after wiping and starting all followers
```
