# Key lookups without the planner

**Problem.** The target is 15,000 point queries a second per core, on a random one of 40,000 branches. With no socket and no disk,
go-mysql-server takes 64 µs and 308 allocations for one (`BenchmarkStatements/point/planned`), which is the whole budget.

**Choice.** A scanner reduces the text to a shape, without literals or branch. The real parser reads each shape once, and the engine
checks and describes it once for each table schema. After that a query is a scan of its text, two map lookups and a tree search:
14 µs and 37 allocations in the same benchmark. Caching the engine's plans was not built: a plan holds tables of one
transaction and folded literals, so it could not be shared between branches.

`TestDirectPathAnswersAsTheEngineDoes` sends generated statements to two servers, one without the direct path, and compares every byte that
comes back. One run of 40 seeds and 100,000 statements found no difference; at least a tenth of each seed's went direct. Before that it found:

- `SET` leaves `ROW_COUNT()` at -1 in the engine, not at 0 as I had guessed.
- A bug in the engine's path: its default authorization looked for a database `mysql` in every statement. So `SET @@relaychain_min_position`
  with autocommit off fixed the transaction's position before the minimum applied.

It could not find the opposite fault. Every string parameter arrives as VARBINARY and was declined, so prepared lookups were
right but no faster, until a benchmark showed it.

## Through the wire

A replica with one CPU, a 16 MiB cache and `heap_growth_percent = 100`; 500,000 rows of 160 bytes; 8 connections over loopback.
Ours has 40,000 branches, Dolt 2.3.0 (a plain server, one CPU) only 1,000; each branch has a commit of its own. Figures are queries for each second of
the server's CPU, in three alternating runs of 1.2 s. **The machine was busy** (34 to 62% idle), and short runs are noisy.

| | Direct | Engine | Dolt |
|---|---|---|---|
| Point, uniform branch and key | 7,910, 8,818, 7,114 | 3,669, 4,456, 3,979 | 1,012, 973, 1,526 |
| Point, Zipf 1.1 | 11,824, 12,798, 12,267 | | 1,214, 1,288, 1,997 |
| Point, prepared, `AS OF ?` | 7,184, 7,644, 7,704 | | |
| 20 rows by key | 5,677, 5,660, 5,767 | 2,016, 2,183, 2,440 | 926, 940, 905 |
| 8 rows by secondary index | 2,895, 2,936, 3,248 | | 993, 879, 746 |
| 1,000 rows by key | 433, 428, 468 | | 221, 248, 227 |
| `hashof('b')` | 24,046, 27,127, 24,936 | | 582, 612, 776 |
| A ping, for scale | 60,564, 64,897, 66,745 | | |
| Private memory afterwards | 75 MB | | 720 to 810 MB |

**The ratio to Dolt is met (4.7 to 9.9 times on points); 15,000 a core is not, on this machine in this state.** The profile of the uniform case is flat:
writing to the socket 19%, reading four or five chunks 24% (index 8, the read 8, Snappy 7), finding the ref 7%, cache upkeep 8%, allocation 13%,
collection 7%. The scanner and the plan hardly show. Branch, commit, root value, table and leaf are each a first touch of memory.

## What else was tried

Neither of the first two was committed.

| Idea | Result |
|---|---|
| Let a full cache take a node only on its second miss, since inserts were 13% of the profile | +22% and +4% in two pairs of runs, then -17%, +1%, +10% in three more. No clear gain |
| Remember commit → table address, to skip two chunks | +17%, +8%, +1% uniform, for 3 to 12 MB and a second way to open a table. Dropped |
| Keep 4,096 decoded head commits; socket calls that do not wake Go's monitor thread; status counters in batches | together +6%, +15%, +5% under Zipf, nothing when uniform. Kept |
| A larger cache | 4, 16, 32 and 256 MiB gave 8,542, 8,505, 9,102 and 9,901 a core, in 28, 54, 132 and 230 MB (32 MiB with `heap_growth_percent = 200`). I had expected it to matter more |
| More CPUs for the same 8 connections | 1 gave 9,102 a core and 2 gave 7,754; with all 32, in another run, 4,600 |
