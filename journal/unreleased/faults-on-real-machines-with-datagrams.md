# Faults on real machines, with datagrams

*This describes [work that was never released](README.md), and not the product.*

Replicas on different hosts share shipments as [siblings](../siblings-in-a-fixed-tree.md), which no storm on one machine
exercises, and long links now carry datagrams. So `relaychain-check` ran once against `d1c0fcc` on 24 virtual machines.
**It found no violation.** The program's version was `d1c0fcc-dirty`.

## The run

There were 3 voters, 4 relays in two tiers, and 96 replicas, six to a machine of 4 cores. Each replica listed both
relays of its site, and eight kept nothing. Every two of the three sites were 80 ms apart, with 1% loss each way,
1 Gbit/s for a machine, and packets of 1,500 bytes. The checker sat with the voters. `max_staleness` was 10 s, `hold`
30 s, `min_history` 60 s and `gc_interval` 30 s.

```shell
relaychain-check run record.gz --cluster cluster.json --ca ca.pem --max-staleness 10s --branches 2000 --writes 80 \
    --reads 2000 --queries 10000 --tellers 8 --largest-mib 8 --users --undone 200 --releases 5s --seed 7 --duration 9m
relaychain-check judge record.gz --faults faults.jsonl
```

Before the faults, status showed UDP on all ten listed links between sites. At their end, the connections still open
between replicas on different hosts had carried 1.9 GB. No clock was more than 18 ms off at the start, give or take 41.

The faults were drawn beforehand with seed 7, and lasted under 8 minutes. One voter was struck at a time, every 25 s,
while faults of followers overlapped. A fault of a replica's machine counts once for each of its replicas.

| Fault | Voters | Relays | Replicas |
|---|--:|--:|--:|
| Kill, for 2 to 12 s | 5 | 10 | 118 |
| Pause, for 2 to 12 s | 4 | 12 | 100 |
| Power loss, which drops unsynced writes | 5 | 2 | 12 |
| Cut from all but the checker and its own machine, for 13 s | 4 | 3 | 12 |
| No UDP can be sent for 20 s, which excuses no refusal | 5 | 5 | |

Kills and pauses were timed on their own machines. Power losses and cuts were timed by the clock that scheduled them,
which was taken for the checker's. A cut counted only until it healed, and the others until the node was ready.

## The result

| | |
|---|--:|
| Writes confirmed; refused; with an unknown outcome | 35,982; 3,888; 13 |
| Loads of about 256 KiB; 1 MiB; 4 MiB | 414; 396; 129 |
| Reads and lookups answered; refused | 6,141,870; 78,379 |
| Reads `AS OF` a time that were checked; refused, which counts as an answer | 35,709; 48,891 |
| Checks of availability, for reads; for writes | 5,909,477; 73,476 |
| **Violations, in all 31 kinds of check** | **0** |

All 103 nodes served the last write with no operator, `verify` passed on each, and none exited by itself. Ten faults
hit the leader, and another voter led within 0.8 s each time. The last audit took 6 minutes over these links.

There were no wipes, clock jumps, full or damaged disks, or Dolt clients. Blocked UDP failed at the sender, not silently.

## Two things that no promise covers

- **A replica that keeps nothing used several times the CPU of one that keeps all:** 0.4 to 1.1 cores, against 0.12 to
  0.34. One had read 59 GB in four minutes, with a disk cache of 57 MB. In a profile of 5 s, 69% was `keepWarm`. A
  guess, not tested: `warmLevel` does not drop repeated replacements, so it walks shared subtrees many times.
- **Seven restarts took about 7 s until the node was ready,** where the median return took 0.9 s and the next worst 2.3.
  Six replicas started 0.3 s before one of their two relays was paused, and were ready only once it went on, although
  the other ran. A relay started 0.7 s after the leader was cut off. The causes were not found. The judge excuses a
  node until it is ready, so it cannot see this.
