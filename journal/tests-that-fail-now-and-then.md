# Tests that fail now and then

One such test fails the whole of CI. So at 55d2a0c8 the tests under `internal` and `cmd` were run in loops, on five overloaded cores and with
`GOMAXPROCS` from 2 to 32. This page leaves out `internal/primary` itself, its consensus, and `test`.

## What failed

| Test | Before | Cause | After |
|---|---|---|---|
| `TestPiecesOfTwoJournalsAreNotJoined` | 2 of 1,112, and once in CI | The test. It held every later piece of a download until the first had come. Pieces begin in any order and two at a time, so the second and third could shut out the first. It now holds only the second | 0 of 4,493 |
| `TestAReadLockEndsWithItsConnection` | 1 of about 100 | [The product](bugs/session-ends-in-steps.md) | 0 of 3,036 |
| `TestAWorkerThatHasReadPastALockIsToldIfTheHolderDisconnects` | 1 of about 100 | The same | 0 of 3,016 |
| `TestPathsThatShareAnUplinkDoNotOverflowIt` | 2 of 664 | The test's six paths began at one simulated instant, so the scheduler ordered their packets. They now begin a microsecond apart, and the limits are the same | 0 of 515, all with the same times |

The last one's slow runs were the product's fault, so one such order is now [an expected failure](bugs/path-keeps-small-share-of-uplink.md).
The first passes even without the check of the pieces' overlap, so `TestADownloadEndsAtAPieceOfAnotherVersion` now holds that.

## What was run

| Tests | Runs |
|---|---|
| 108 that were new since 34803198, or expect a failure | 28,837 |
| 291 more that were new since 49fb151c | 26,408 |
| 798 older ones, of the packages that use sockets or the real clock | 67,665 |
| Whole packages | 927, and 275 with the race detector |

Each test had about the same time, so those that take over a second ran only 2 to 30 times. That says little about them.

## Quicker than loops

- **Freeze the clock of commits.** Two branches that make the same change within a millisecond make the same commit. With one time for all
  commits, every test that depends on their differing fails at once. In all of `internal/sql` those were four scripts, which
  [already wait](bugs/same-migration-makes-one-commit.md), and two tests of `AS OF` a time.
- **Print both sides of each comparison.** Of the 3,244 comparisons in the datagrams' tests, only six still vary between runs. The nearest is 19 standard
  deviations from its limit.
- **Put a sleep into the suspected gap,** with `go test -overlay`. That made a failure of one run in 100 certain.

## A slow disk that outlasts the healing

A soak of 1,818 runs found one new failure, in `TestSimulationWithSlowDisks` of `internal/primary/consensus` with `-seed 330954464 -seeds 1`. That seed is not among CI's.
The simulation heals, waits 5 s, and then demands a write within 4 s. But healing does not end a slow disk, and both voters of two still took 3 s and 1 s for each sync.
With the disks set right at the healing, the seed passes. So the test is at fault. It is not changed yet.
