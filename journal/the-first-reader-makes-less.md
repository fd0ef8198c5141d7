# The first reader makes less

**Problem.** A replica [shows a big edit at once](show-first.md), and makes the chunks that are read. Yet five rows of it took 5 to 6 ms from the relay. [Stamps](pages-ahead-of-the-heap.md) showed why:
about 170 chunks were made by then, of some 600, at 20 to 30 µs each, and the path to those rows has about ten.

- A reader made a whole batch of at least 24 chunks, with whatever followed its own in the patch.
- Signposts were 32 chunks apart, and no leaf had one. So a parent of 50 new leaves needed them all.
- After four batches the store took the reader for one who wants everything, and woke helpers that competed with it.

## The design

A **bough** is a chunk with a signpost, and those that are made for its sake. A reader makes only its own. Helpers still join boughs into batches of 24, which fill the lanes of the hash.
The store hurries once readers have made 96 chunks. And a patch gets the closest spacing of signposts that adds at most a 24th to its length, so one of scattered rows stays as it was. No format changes.

## What each change gained

Cells are means over twelve edits of 1,000 to 5,000 rows, one for each run, on six cores that all nodes share. The first and last rows alternated, and then the two between.

| | From the relay until both replicas have answered, ms | Chunks made by then, on the quicker one | kB |
|---|---|---|--:|
| Before | 6.2, 5.3, 4.9 | 203, 189, 147 | 48.7 |
| Boughs | 3.9, 5.2 | 150, 93 | 49.0 |
| **And signposts for a 24th** | 3.0, 3.8 | 60, 57 | 50.5 |
| Or for a twelfth | 3.2, 2.7, 3.1 | 39, 39, 46 | 52.6 |

So such an edit is read **about 2 ms sooner, for 4% more bytes,** which take 0.15 ms on the link. The runs with a 24th also left out the origin's deltas, for another trial. A twelfth gains a little more at the replica,
and gives a third of that back on the link, or all of it on a slower one.

**The p99 did not show it:** 84 and 77 ms, against 89, 72 and 81. Reading all rows back took as long as before, 77 and 79 ms from the confirmation against 73 to 79.
Choosing the signposts now follows the compression, whose length it needs, and takes the origin 0.1 ms.
