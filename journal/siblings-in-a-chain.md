# Siblings in a chain

A [fixed tree](siblings-in-a-fixed-tree.md) has since replaced this.

## The problem

A relay sent each replica its own copy of a shipment. With 40 replicas, and every node capped at 100 Mbit/s, a commit of 1 MB was whole
everywhere after 3.8 s. One copy takes 0.09 s.

## Chain against tree

The chain is 8899ed5 and what followed. The binary tree is b7c045b, and differs by one constant. "Direct" is that build with referrals
switched off. The figures are seconds from `COMMIT` until the last replica is whole, in three alternating runs on an idle machine of 32 cores, from
`bench --scenario big-commit --hops 2 --replicas 40`.

| Commit | One copy | Direct | Tree | Chain |
|---|---|---|---|---|
| 1 MB, `--node-rate 100Mbit` | 0.09 | 3.77, 3.74, 3.81 | 0.74, 0.63, 0.73 | 0.75, 0.77, 0.76 |
| 20 MB, the same | 1.75 | not run | 4.52, 4.44, 4.52 | 3.07, 3.01, 2.78 |
| 100 MB, the same | 8.74 | not run | 19.2, 18.9, 19.9 | 11.0, 10.7, 11.1 |
| 1 MB, no cap | | 0.060, 0.058, 0.069 | not run | 0.059, 0.071, 0.061 |
| 20 MB, no cap | | 0.80, 0.78, 0.78 | not run | 0.92, 0.84, 0.79 |

Each inner node of a tree sends two copies, so it cannot get under twice one copy's time. It wins a little on short shipments, which did not
seem worth a second shape. On a machine with a load of 67 the chain took 8.5 s for 20 MB: a link that stalls cannot make up for it, and there are 40.

## What went wrong on the way

- **Waiting for a backlog.** The first rule formed a chain once the relay owed its replicas much. It took 21 and 32 s for 20 MB. The relay's uplink
  was full, its acknowledgements to the primary waited there, and it received only as fast as it sent. So it never owed anything. A shipment that
  has not ended is now taken to be half done at most. That gave 5.5 s.
- **The round trip as the measure of a queue.** Every member of a chain sends and receives at once, so the same thing slowed its links. The window
  now uses the delay one way (e8c41e2). On the busy machine the next run was no quicker, so the evidence is the trace and the window's simulation.
- **A longer queue between siblings,** 25 ms for 5, gave 3.6 and 3.9 s against 3.9. That is within the noise. It stays because the senders had waited
  9 to 11 s for their windows in a copy of 7 s, and an entry meets only one such queue.
- **A slow start.** The relay sent 11 MB in all before the replicas had switched. Smaller first parts, and a pause while they switch, made that 4 to 7.
- **A chain on loopback** took 1.8 s for 301 MB to 4 replicas, against 0.9 without, since each member checks signatures on one core. None forms at such rates now.

## Trust

Chunks are known by their hashes, but a shipment is also its roots, offsets and length. A false sibling could have filled a disk with
chunks that nothing reaches. Digests sent by the relay were rejected on paper: they race with the parts, and need a queue for each replica. The origin signs each
part instead, which needs no state but one key. Only what comes from a sibling is checked.

## Who is slow

A replica cannot tell a slow sibling from a slow origin, and if all behind a slow one went back to the relay, that would be 39 copies again. So the relay
judges. It cannot tell which end of a slow link is at fault, and moves both. In the simulator, with six replicas and a copy of 3.7 s that took 4.0 to 4.25 s
undisturbed, each replica in turn was killed, paused, cut off, garbled, or slowed tenfold in either direction. The others took at most 5.0 s, but for one case of 5.75.

## What is left

- Small edits had a p99 of 130 to 270 ms during the capped runs, with any shape. The likely cause is the start, when 40 windows of 64 KiB open at once. A first
  window of 8 KiB gave 190 ms against 316 on an overloaded machine, which proves little, and was not kept.
- First copies do not share, and that was not built. Two crawls take subtrees in different orders. A sibling would fetch for its successor what it needs itself only
  much later, and with more data than cache would fetch it twice. The crawl needs a fixed order first.
