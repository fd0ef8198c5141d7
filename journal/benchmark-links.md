# Slow links in the benchmark

The benchmark timed one-row commits on loopback, and missed that a big commit crossed a chain of slow links one hop at a time. Its proxy could cap a link,
but held each sender back for one 32 kB segment only. Connections took turns, so a small message never waited behind bulk data, as it does at a real bottleneck.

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

## Two yardsticks

"One link's time for the bytes" flatters a build that sends more bytes. In the first runs of `editing`, the streaming code sent 53 MB where `1252a5d` sent 46, and new
rows took 1.09 times their text on the wire, though their information is about 0.6 of it. So each class of commits also has a `limit` that no build can influence.

## What counts as arrived

A node can show a commit before it has the data, so its position proves little. In the first run of 30 MB down four hops, the last replica showed the commit after 0.26 s,
gave five of its rows after 1.4 s, and had all of it after 2.7 s. All three are reported. Every scenario that means "has copied everything" waits for the last.
