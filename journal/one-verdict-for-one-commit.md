# One verdict for one commit

**Problem.** About four runs of CI in ten failed, each in a test or two that fail now and then. A model-run review sorted 25 such cases. In 15 the product
was wrong: 10 were met on the real clock, and 5 in a simulation whose order was not fixed. Four were a starved machine, four tests that counted on luck, and
two shared ports or mounts. So CI was a search for bugs, used as a gate. It was a poor search too: twenty runs miss a failure of 1 in 25 in 44% of cases.

**Options.**

| Option | |
|---|---|
| Run a failed test again | It would have hidden 15 real bugs. Not built |
| One fixed order for ever | Repeatable, but no change would meet a new order. Not built |
| The order from the commit's hash | A change of a document, or a rebase, would change the verdict. Not built |
| The order from a hash of the Go sources and `go.mod`, and a search beside the gate (chosen) | A local pass predicts CI's, and each change still draws anew |

## The ordered runtime

`test/harness` builds tests with an overlay on Go's own sources. Inside a `synctest` bubble, one number then decides each `select`, each tie of timers,
each walk over a map, `math/rand` and `crypto/rand`. A **trace** hashes the time of every turn of a goroutine, and the function that it began in.
A test counts as simulated if its calls within its package reach `synctest.Test`. That is 161 tests in 13 packages, of which 91 are the simulator's.

| Was | Is | Why |
|---|---|---|
| The linker set the order | A variable of the environment does | One program serves every order of a soak |
| No collector: 400 MB a seed | It runs while the whole bubble waits, and empties no pool | A process for each seed was the other way, but the test of rare paths sums over 100 seeds. The largest of the 18 longest tests took 1.9 GB |
| `context` cancelled its children by address | By age | The review got 11 traces in 20 runs without this |
| The code saw one core | It is told of four | Work that is shared among cores still has several goroutines, and as many on every machine |
| A goroutine outside the bubble could take the next turn | It waits | The collector's helpers wake by the real clock |

**A wrong guess.** With all that, 3 of 137 tests still had different traces in two runs. The collector and a weak pointer in the store were suspected, but
24 runs whose collections fell at different turns were equal. A log of every turn showed one draw more for a timer. A `select` starts its channels' timers
in the order of their addresses, and its sort by address also decides between two cases of one channel. Both now follow the order that was drawn.
`TestTheOrderDecidesEverySourceOfChance` failed before that.

| Trial, on four cores | Traces |
|---|---|
| Ten runs of the 116 tests that take under 3 s, and of two with random clusters. They had one to four cores, and up to five runs shared those | All 243 equal in each |
| Two runs of the 137 tests that take under 12 s, the second with nine processes at once | All 307 equal |
| Two runs at once of the 18 longest, with 5 seeds for 100, one of them in a clone at another path | All 46 equal |

Ten runs of the whole set were not made. `make test-simulated` ends with a checksum of its traces, by which they can be compared.

**What it cannot do.** It never preempts, so the race detector, the real processes and a quarter of the soak's simulations keep the ordinary runtime.
A walk over a map with more than eight pointers as keys still follows addresses, so code must sort what it takes from one. Maps hash differently on another
architecture, where an order is another run. Any edit moves the draws, so a line in `orders.txt` finds a failure again only for certain at its own commit.
The lasting case is a scripted one.

**Cost.** A test has one core. The longest, with 100 seeds, took 394 s on a busy machine, so CI starts the simulations while it still compiles.
All simulated tests took 20 minutes of processor time.

The whole of `.ci/run` took 28 minutes at `a6c43394`, on 32 cores that other tests shared for its first half. The aim is 25. The race detector's lane took 10 minutes, and then that of
`test/faults` 14, while half of the cores were idle for the last 7.

The property tests take the order as `RAPID_SEED`. The other generated tests already had fixed seeds. What still draws at random outside a bubble makes
only filler, unique names or a benchmark's input.

## The soak

On four cores there is no room for a storm and a simulation side by side. So on any machine they take turns: one process of clusters, with a new seed, and
then a simulation on each core for half as long. Lanes with cores of their own would use a big machine better, but would be a second way to do it.
Tests are dealt like cards, so none is left out for long. A test keeps the evidence of ten failures, and the whole soak 2 GiB.

## The stages

A storm shared its disk with the race detector and with the compiler of planted bugs, and slow syncs are enough to fail it. Now there are three phases:
all compiling; the race detector on half of the cores, beside the tests that need no clock; and the clusters, with the cores that they had before.
`go test` links anew at each run, even from a warm cache, so `test/suite` keeps the programs and runs them itself. That also leaves no cache for a pass to come from.

A failed test of clusters prints the nodes' logs around the first violation of at most two promises, about 64 kB for each, since CI's files end with its machine.

## Corner cases

### What each command runs

| Command | Runs |
|---|---|
| `make test` | All tests, from no cache. Its parts are `test-simulated`, `test-timed`, `test-busy`, `test-faults` and `test-thresholds`, which sends even the smallest writes and merges down the paths for large ones |
| `make race planted` | The race detector on the core, and the bugs that the tests must catch |
| `.ci/run [STAGE...]` | All that, the linters and a release, or only such stages as `lint simulated`. It goes on after a failure, and ends with the failed tests |
| `make soak DURATION=8h` | Storms and simulations with new seeds and orders. `RUN=Storm` picks tests. `bin/soak/*/summary.txt` counts failures as it runs, and their evidence is beside it |
