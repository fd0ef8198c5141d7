# Slow links in the benchmark

The benchmark timed one-row commits on loopback, and missed that a big commit crossed a chain of slow links one hop at a time. Its proxy could cap a link,
but held each sender back for one 32 kB segment only. Connections took turns, so a small message never waited behind bulk data, as it does at a real bottleneck.

The proxies described first have since given way to [real packets](#real-packets).

## What was chosen

A cap is now a queue. Each segment takes the next free time at the link, at its sender's machine and at its receiver's, and leaves when the slowest of the three
has passed it. The sender is held back only once that is more than `--queue` away. The three waits overlap and do not add up, which is a simplification.

Replicas may dial nodes that no configuration names, so one proxy for each configured link is not enough. There were two ways to catch the others:

- A network namespace for each node, shaped by the kernel. It needs root, and the kernel at hand had `htb` and `tbf` but no `netem`, so it could cap a link but not delay it. It was not built.
- A SOCKS5 gateway for each node, which hands the connection to the same proxy that a configured link would have. It costs the node one environment variable. This was built.
  A build that ignores the variable dials only configured links, which have their proxies anyway.

## Against the kernel

One run each, on a busy machine: 60 MB of new rows over one link of 100 Mbit/s with a 100 ms queue, beside 40 changes a second. The kernel's link was `htb` on the
loopback device of a namespace, under BBR.

| | Proxy | Kernel |
|---|---|---|
| Whole, over one link's time | 1.007 | 1.020 |
| Lag of small changes meanwhile, p50 and p99 | 7.2 and 10.7 ms | 7.7 and 15.2 ms |

The namespace was not allowed to use CUBIC, so that comparison is missing. So is any with delay, where the proxy is the kinder: it hides slow start.

## Real packets

"The proxy is the kinder" was an understatement. It ends TCP on loopback, so no packet is ever late or lost, and the product was tuned for such links. On real packets
at 1% loss, `5677a85` took 68 to 93 s for a commit that plain TCP carries in 5, and its p99 lag was 357 ms over links that take 80.

The kernel still has no `netem`, so the benchmark carries the packets itself, between TUN devices in network namespaces (`internal/verify/packetnet`).

- **A namespace for each region,** and not for each node. Forwarding takes about half a core for each 100 Mbit/s, which the copies to 240 replicas would multiply.
  Only `--hops` and `--node-rate` give a replica its own.
- **Loopback addresses** (`127.0.N.1`, with `route_localnet`). Other addresses would make every node demand TLS and a password of its clients, and a prepared directory
  could not serve both kinds of run.
- **Jitter does not reorder.** Reordering is a fault of its own, and is not offered.
- **One-row commits come at random times.** How soon TCP repairs a loss depends on when the next packet follows, so even spacing would measure one lucky or unlucky gap.

The price is that links need root, and that a starved forwarder adds jitter which no real link has. At a load of 50 on 32 cores, a clean link's p99 was anywhere from 45 to 160 ms.
The fault tests keep the proxy, since it can damage a byte, and needs no root.

`test/links/compare.sh lag` at `f165edc`, once, with all 13 clusters side by side at a load of 35 to 65. It has 6 relays, 12 replicas, links of 80 ms and Reno.
Each cell is p50 / p99 in ms, of 1,000 one-row commits at five a second.

| | `f165edc` | The same, `discover = false` | `5677a85` | PostgreSQL 15 |
|---|---|---|---|---|
| No loss | 46 / 62 | 86 / 101 | 86 / 99 | 85 / 94 |
| 1% loss | 46 / 68 | 86 / 101 | 126 / 356 | 86 / 479 |
| The same in bursts of 50 ms, and a relay that pauses for 200 ms | 47 / 97 | not run | 97 / 359 | 86 / 441 |

## Two yardsticks

"One link's time for the bytes" flatters a build that sends more bytes. In the first runs of `editing`, the streaming code sent 53 MB where `1252a5d` sent 46, and new
rows took 1.09 times their text on the wire, though their information is about 0.6 of it. So each class of commits also has a `limit` that no build can influence.

## What counts as arrived

A node can show a commit before it has the data, so its position proves little. In the first run of 30 MB down four hops, the last replica showed the commit after 0.26 s,
gave five of its rows after 1.4 s, and had all of it after 2.7 s. All three are reported. Every scenario that means "has copied everything" waits for the last.
