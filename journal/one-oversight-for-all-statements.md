# One oversight for all statements

**Problem.** A lookup takes a few microseconds, so it skipped what a planned statement is given: a place in the process list, timers, turns, a share of memory and a watch on its client. It made up for some of these
by guessing when it might last: if the node reads through, if the session demands a position, after 4,096 rows, at a batch. Five bugs were cases that the guesses missed, such as [a few hundred costly rows](bugs/nearest-lookups-delay-changes.md).

## The design

`Session.oversee` gives a statement all of that at once, and both paths call it. A planned statement does so at its start. A lookup runs with a context that calls it by itself, at the first of these:

- Someone asks for its `Done` channel or its deadline, which all who wait must do.
- Someone asks for its `Err` 0.2 ms after the first time. All long work does so, at each step.
- It sends a batch.
- Another session reads the process list, or sends `KILL`.

So no code of a lookup decides whether it is long, and a new wait or loop is covered as it is for the planner. Its timers begin with the oversight, so a timeout may come 0.2 ms and one step late.
If the lookup is then declined, the planner gets only the rest of its user's timeout.

| Not built | Why |
|---|---|
| Oversee every lookup from its start | It takes three contexts, a timer, and a lock that all statements share |
| Run a lookup again under oversight once it lasts | Each result of over 64 KiB would read its first batch twice |
| A hook at the end of the first turn | It misses waits, so the list of guesses would have stayed |

**What I got wrong.** At first only `Done`, `Err` and a batch began the oversight. A test whose node sends `KILL` before it looks at the context then failed. So would a lookup that hangs in a read of the disk: it would be listed as asleep.

## What it costs

`BenchmarkQueries` in `internal/sql/engine`, on four cores of a busy virtual machine. Each cell has the best, the median and the worst of 30 short runs, in µs. The two programs alternated five times.
The second also copies the fields that it holds, and takes a step each 64 rows. No allocation was added, and no difference shows above the noise.

| Lookup | Before | After |
|---|---|---|
| By key | 3.1, 5.2, 6.1 | 3.1, 4.7, 6.3 |
| 100 rows of a range | 16.6, 23.2, 29.9 | 17.3, 20.7, 30.5 |
| The same, sorted | 25.5, 36.1, 47.9 | 25.7, 32.4, 45.9 |
| The same, distinct | 26.2, 38.2, 50.2 | 27.4, 37.9, 52.5 |
| By an index | 12.3, 19.1, 23.5 | 13.0, 18.7, 25.0 |
| A join | 33.7, 49.5, 60.5 | 33.6, 45.0, 60.0 |
| A window | 45.4, 59.5, 78.6 | 42.8, 59.5, 82.4 |

On a real replica (`bench --scenario reads`), oversight and the copying were about 1% of a CPU profile. Three alternating runs of 3 s gave 24,300, 27,600 and 19,800 lookups by key a second for each core before,
and 24,200, 23,700 and 22,700 after. For ranges they gave 14,900, 14,700 and 12,600, against 14,800, 9,600 and 12,600. The machine was too busy for those to show a few percent.

On a busy node a lookup that works for over about 0.7 ms now waits for turns, as a planned query does. Before, it did so after 4,096 rows. Nothing here was run on 32 cores.
