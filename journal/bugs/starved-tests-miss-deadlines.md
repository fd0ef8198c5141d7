# The primary group's tests miss their deadlines when all packages are tested at once

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** full runs of CI. `TestALeaderWritesForAnotherVoterOnlyInTheTermItWasAsked` failed in two of five, with "the leader
was not asked", and `TestOneEntryCreatesManyRefsAndOneDropsThem` once under the race detector.

**How it showed.** Never alone: 480 runs of the first test on two crowded cores all passed. With four copies of the whole package
on four cores, each with 32 threads, 7 of 12 failed, in four tests.

**Cause.** Starvation. `go test` ran 32 packages at once, and each ran 32 tests at once, many of them clusters. A trace of every
way to "not asked" showed one only: the TLS handshake with the leader took over the second that a voter waits for it. No leader was
replaced. The voter then rightly makes the write itself, so the system was not at fault, and the test was wrong to demand that a
first question finds the connection made.

**Fix.** `make test` and `make race` run one package for every eight cores, and one more. The first test asks until the voter has
dialled; "not asked" means that the leader has done nothing, and the checks that the write is made once are unchanged. The test
with 20,000 refs runs before its package's parallel tests, and not beside them. No limit of any test changed.

**Test.** The two named.

**Cost.** CI takes longer on many cores.
