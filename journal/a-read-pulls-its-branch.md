# A read pulls its branch forward

**Problem.** Bots write 3.2 MB a second over 256 branches, into a region with 10 Mbit/s. [Entries go first](entries-go-first.md), so `main` shows on time. But sooner or later one of its commits is
detached with the flood. All later ones arrive with their bundles, cannot be unpacked without it, and wait in a backlog that is replayed in the order of the log. Each read of `main` then walks its
tree across the full link, for as long as the flood lasts.

## Options

| Option | Verdict |
|---|---|
| Never detach a small bundle | An earlier trial lagged the same: one commit of `main` in a few dozen has 3.5 kB |
| Serve the ref with the least backlog first | Not built. `main` has 24 kB a second and each bot's branch 12, so the sender cannot tell which matters. Only a reader can |
| Fetch the missing bases by hash, and unpack from there | Not built. It takes a round trip for each level of the tree, about a second on that link |
| **A read asks for its ref's missing bundles, and stores the ref's commits ahead of their turn** | Built |

A query's first miss is always a commit, which names the ref. A detached shipment is named by a span of the log, so a follower can name one that has a single entry. No message is new.

## What each step gave

These are single runs on four busy cores, in ms to the last replica. The link narrows from 100 to 10 Mbit/s as the flood begins.

| | Last half of the run: median; p99 | The first seconds: worst |
|---|---|--:|
| Before | 919; 1,399 | 3,505 |
| The pull, by the connection for bulk | 189; 429 | 5,286; 5,878 |
| **By the connection for queries** | 210; 416 | 2,072 |

In bulk the one bundle waited 4 s behind the flood's shipments, which were themselves giving way to the log.

In three alternating runs of 40 s on 16 cores of a busy host:

| ms | `da4e7e51` | `1003310b` | Target |
|---|---|---|--:|
| Median | 1,026; 1,012; 1,031 | 221, 217, 190 | |
| p99 of the last half | 1,625; 1,760; 1,943 | 458, 516, 254 | |
| **p99 of the whole run** | 1,590; 1,709; 2,325 | **2,777**; 890; **2,338** | 500 |

So the flood itself costs a fifth of what it did, but its first seconds are the p99, and are no better. They may be worse, since a follower now asks for 64 shipments where it asked for one.

## Limits

- What is pulled crosses the link again with the flood, so pulls get 128 kB a second. Readers of the bots' own branches can use that up, and `main` is then read by hash, as before.
- A ref that lacks over 64 bundles is not pulled, nor one whose commit builds on another ref's that is missing.
- Without a relay, a pull goes by the courier's connection for bulk.
- **The first two seconds are not cured.** No entry at all arrives in them. By reading, the sender still paces at the old rate, loses nine packets in ten, and falls back to TCP. That was not traced.
