# Small statements, and long lists of keys

*The figures and commits are from [the tree in which this was first built](unreleased/README.md#after-49fb151c). Its reading of a list of keys is in the product.*

All figures are from an idle machine with 32 cores, three voters, a relay and a replica, and are medians of one run each.

## Staying awake for the next statement

A thousand one-row `UPDATE`s in a transaction take 180 ms before `COMMIT`, though the engine runs one in 0.04 ms when it has
nothing else to do. I guessed that the rest was the waking of threads. So a mostly idle node polled the socket for 200 µs after
each answer inside a transaction (91d4ad19).

| ms | Without | With |
|---|--:|--:|
| Yielding the core between polls | 185 | 204 |
| Not yielding. 98% of the polls caught their statement | 179 | 170 |

**That is within the noise, so it was removed.** The guess was wrong. By `perf` on a busy machine, the node spends 170 µs of CPU on each: 24 load the
leaf, 53 are the socket and the scheduler, and 90 are the same code as in the tight loop, on cold caches. No function of ours has
over 2%. The way left is to do less: a statement allocates 15 kB in 180 pieces. **The target of 0.7 of PostgreSQL's time is missed.**

## Around a transaction

A changeset of one row takes 1.0 ms before `COMMIT`: 0.55 for `BEGIN`, which waits for a round of the voters, and about 0.2 for each write.

- `BEGIN`, `COMMIT`, `ROLLBACK` and `USE` now skip the planner, and the first three the parser. `BEGIN` took 0.60 and 0.88 ms before,
  and 0.80 and 0.55 after, so the gain is too small to see.
- Sharing recipes between sessions was not built. The first statement of a shape costs 0.6 ms more, once for each connection, and a
  recipe depends on its session's variables.

## Reading a list of keys

Half of `WHERE id IN (...)` with 1,000 scattered keys was loading one leaf after another.

| ms on a replica | By the primary key | By an index |
|---|---|---|
| One core, in three runs | 13, 17, 18 | 37, 24, 33 |
| Idle cores bring the leaves into the cache | 14 | 27 |
| They keep the rows that they find, in two runs | 8.6, 10 | 10, 9.6 |

I had thought a second search of a cached leaf to be free. It costs 3.5 µs, probably since another core has its bytes. About half of what
is left is the parser and the planner.
