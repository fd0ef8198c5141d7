# A relay whose disk hangs fails every cold read of its replicas, beside a sound relay

- **Root:** 10
- **Grade:** 2
- **State:** fixed

**Found by** a model-run check of clients' records under faults, at 9cc68fa.

**How it showed.** Each cold read waited 10 s and got 1297. The second relay was never asked.

**Cause.** The relay went on saying that it was alive, and the caller's patience counted only silence.

**Fix.** A source that gives nothing for 1 s is left for the next, and is asked last for 30 s. See [judging a source by
its data](../judging-a-source-by-its-data.md).

**Test.** `TestAQueryLeavesASourceThatGivesNothing` in `internal/verify/sim/stalls_test.go`, seen to fail without the
fix.

**Cost.** One read in 30 s waits a second for the hung relay. [The status names it](hung-reads-have-no-finding.md).
