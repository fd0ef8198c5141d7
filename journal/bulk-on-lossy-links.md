# Bulk on links that lose packets

## The problem

[The window](keeping-the-queue-short.md) of `5677a85` timed its segments from end to end, and took any delay for a queue of its own. It was tuned behind
proxies, where that is true. On [real packets](benchmark-links.md) a resent packet, jitter or another flow also delays a segment, and the window shrank to nothing.

All runs below are `big-commit` over one link of 80 ms and 100 Mbit/s with a queue of 100 ms, beside 50 one-row edits a second. The commit is 50 MB, or 30 MB
with jitter (0 to 20 ms each way) or a rival. Times run from `COMMIT` until the replica is whole. The machine's default was BBR.
**The machine was busy**, at a load of 15 to 240 on 32 cores, and a p99 is of only 150 to 500 edits. So trust the seconds, and take the p99s as rough.

## Four designs

One run each. A cell has seconds, and then the edits' p50 and p99 in ms. Quiet edits take 43 and 47 ms, or 54 and 65 with jitter.

| | Clean | 1% loss | Jitter | Rival | 1 Gbit/s, 218 MB | 4 hops of 2 ms |
|---|---|---|---|---|---|---|
| Plain TCP, one connection | 4.8 | 5.0 | 3.5 | 5.6 to 7.9 | 6.6 | 4.2 |
| A. The window, bounded by the kernel's round trip (`ee8abd3`) | 4.7; 52, 103 | 8.6; 43, 163 | **over 60** | **over 60** | 3.9; 43, 57 | 4.3; 22, 35 |
| B. No window: BBR and a small unsent buffer, four connections (`4afcc90`) | 5.0; **106, 325** | 7.3; 44, 123 | 3.7; **125, 345** | 7.6; 142, 497 | 3.0; 54, 92 | 4.5; **66, 137** |
| B with one connection | 5.1; **101, 162** | 5.4; 60, 166 | 4.0; 86, 163 | 10.4; 137, 346 | **7.1**; 43, 77 | 4.5; 43, 108 |
| C. B, capped by the kernel's pacing when the round trip grows (`0a51ddb`) | 5.1; 66, 105 | 6.1; 52, 162 | **18.3**; 60, 109 | **over 25** | 6.8; 48, 108 | 5.3; 69, 140 |
| D. B, paced by the sender (chosen) | 4.8; 60, 96 | 5.4; 63, 173 | 3.7; 71, 115 | 7.1; 146, 379 | 3.4; 48, 98 | 4.5; 28, 49 |

D's first four cells are from a draft without credit, and the last two are the middle of three runs of `e001139`.

- **A** cures loss only. Jitter and a rival lengthen the kernel's round trip too.
- **B** is the simplest, and I hoped that it would do. But BBR keeps up to a round trip of queue, so on a clean link edits took 60 ms longer at the median.
  Where the default is loss-based and BBR is not allowed, nothing would keep the queue from filling.
- **C** fights BBR, which takes a cap for the link's rate, ends its fast start, and then grows by only a quarter every eight round trips.
- **D** holds data back before the socket. BBR then knows that it was limited by the application, and keeps its estimate.

So bulk does not trust TCP entirely. It leaves loss and fairness to TCP, and still limits its own queue. The package grew from 515 lines to about 700.

## Whose queue is it?

While bulk alone keeps a queue, the link delivers at its full rate. So a delay is somebody else's if the rate could still grow by half after it, or if it lasted
while the rate was under 70% of its best. Bulk then accepts that delay as part of the link. That is the floor: it cannot be pushed below 70% by a delay alone.

What failed on the way:

- **One span of evidence.** A stall of the machine looked like a rival, and edits on a clean link then took 118 ms at the median. It now takes two spans in a row.
- **Forgetting on a timer of its own.** In simulation, three senders on one bottleneck each took the others for a rival for ever, and kept 97 ms of queue.
  All links now forget at the same moment by the clock, every 5 s. Clocks that disagree cost a longer queue, and nothing else.
- **Giving up after four round trips of lateness.** It gained under a second beside a rival, and at 10 Mbit/s it took bulk's own start for a stranger (median 120 and 260 ms).
- **No acknowledgements at all.** Behind a proxy TCP sees an empty link, and the buffers took a whole commit. The siblings' tests then sent 4.1 to 7.0 copies where they
  allow 4. So plain credit stays, with four round trips of room. That also keeps the frames as they were in `5677a85`.
- **Equal turns for the four connections.** Beside a rival, one connection that lost its first packets stayed slow and held back the rest: 4 of 12 runs took 11.6 to 24.7 s.
  I first blamed the rule above, but B did the same (22 s). With smaller segments for a fuller socket, 11 of 12 took 5.9 to 8.5 s, and one took 12.8.
- **A larger receive buffer** gained 0.2 s at 1% loss, and was left out.

## Thresholds

Two runs each, before the turns were made unequal; the rival's scatter is from that. A cell has seconds, and then the edits' p99.

| | Clean | Jitter | 1 Gbit/s | Rival, seconds |
|---|---|---|---|---|
| Chosen: a queue of 5 ms and an eighth of the round trip; a floor of 70%; growth of 1.5 | 4.7, 4.7; 82, 79 | 3.5, 3.6; 99, 109 | 3.1, 3.2; 86, 82 | 8.2, 8.6 |
| A sixteenth | 4.7, 4.7; 98, 81 | 3.5, **7.2**; 108, 89 | 3.1, 3.4; 69, 72 | 8.3, 18.0 |
| A quarter | 4.7, 4.7; 87, 102 | 3.4, 3.4; 131, 114 | 3.0, 3.1; 88, 86 | 9.8, 30.4 |
| A floor of 50% | 4.7, 4.8; 70, 101 | 3.3, 3.5; 132, 91 | 3.0, 3.1; 83, 83 | 7.7, 9.4 |
| A floor of 85% | 4.7, 4.8; 69, 94 | 3.5, 3.5; 99, 93 | 3.1, 3.2; 75, 78 | 8.9, 16.6 |
| Growth of 1.3 | 4.7, 4.8; 72, 83 | 3.5, 3.5; 132, 95 | 3.4, 3.5; 66, 98 | 6.7, 9.4 |
| Growth of 2 | 4.7, 4.7; 74, 94 | 3.4, 3.6; 93, 151 | 3.0, 3.1; 82, 89 | 8.8, 19.0 |

None of them is near a cliff, as far as two runs can show.

## The result

`0505d2e` against `5677a85`, three runs of each, started in turn 30 s apart, at a load of 60 to 240. `test/links/compare.sh bulk` repeats the rows. No answer was wrong.

| | `5677a85`, s | Now, s | Plain TCP, s | Edits' p99 meanwhile, ms | The same runs when quiet |
|---|---|---|---|---|---|
| Clean | 5.2, 5.2, 5.3 | 4.6, 4.7, 4.7 | 4.8, 4.9, 4.9 | 81, 105, 97 | 61, 119, 526 |
| 1% loss, BBR | 68, 74, 93 | 5.1, 4.8, 5.1 | 5.2, 5.1, 5.0 | 191, 174, 116 | 161, 160, 543 |
| 1% loss; Reno is the default, and BBR is allowed | 184, 179, 179 | 5.0, 5.1, 5.3 | as below | 159, 170, 205 | 150, 240, 565 |
| 1% loss, Reno; a build that does not ask for BBR | as above | 81, 73, 77 | 225, 234, 238 | 198, 351, 296 | 149, 255, 356 |
| Jitter | over 120 | 3.1, 5.1, 4.8 | 3.5, 3.6, 3.6 | 1,123, 133, 100 | 70, 142, 536 |
| A rival | over 120 | 6.6, 6.8, 7.4 | 5.6, 7.5, 7.3 | 508, 545, 512 | 313, 295, 469 |

The 1,123 ms is unexplained. That run resent nothing, and eight more gave 85 to 121, so I suspect the shared disk.

Queries that read through, at 1% loss, on a replica that holds nothing:

| | `5677a85` | Now |
|---|---|---|
| A scan of 22 MB, s | 30.5, 31.5, 28.5 | 3.3, 3.6, 3.7 |
| 99 point reads, p50 in ms | 167, 88, 87 | 94, 88, 89 |
| Their p99 | 476, 276, 281 | 460, 293, 278 |

## What is left

- **Edits beside a rival** are not within 50 ms of quiet. Two flows that both take their share overflow the queue, and an entry that is dropped waits to be resent.
  Design B did no better. Only a second feed over another path can hide it.
- **On a clean link** edits wait about 10 ms longer at the median than in `5677a85` (61 to 66 ms against 50 to 53), since the queue that bulk may keep is longer.
- **A link far below 64 Mbit/s** overflows once, as the connections start. At 10 Mbit/s the edits' p99 was 209 to 382 ms, against 142 with the window.
- **With jitter**, about four runs in ten take 4.6 to 5.1 s and not 3.2. My guess is that the 5 s test falls in BBR's start, and ends it.
- **A point read** that loses a packet still waits for TCP to resend it.

## Corner cases

### Bulk over TCP

Big commits and copies travel as **bulk**. On a far link that goes as [datagrams](../docs/internals/datagrams.md), which take turns with
the log packet by packet. Otherwise it goes over four TCP connections of its own. Each asks for BBR, which does not
slow down for a random loss, and keeps the machine's default if Linux refuses.

TCP would fill the queue at a link's bottleneck, and every entry would wait in it. So the sender watches TCP's round
trip, and slows down to keep its own queue near 5 ms plus an eighth of the round trip. If the delay stays after it has
given up 30% of its rate, the cause is jitter or another flow. The sender then ignores that delay, and tests it again
within 5 s. So bulk takes its share of a busy link, and never starves.

Behind a proxy that ends TCP, the sender sees only what the receiver has read. It then keeps up to four round trips of
data on the way, so entries can wait longer. A link that has become later looks like a full buffer, so the sender lets
a slow link run empty and times it again, once in 64 round trips.
